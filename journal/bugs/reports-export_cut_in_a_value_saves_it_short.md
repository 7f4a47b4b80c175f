# An export cut in a value saved it short

Script: `tests/bugs/reports/bug_export_cut_in_a_value_saves_it_short.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 1234 was saved as 123, at the time of the load.

**Cause.** Only a heading made the loader look at the end of the last line.

**Fix.** Three lines in a row that end in 19 digits do too, also before CRLF. A shorter export cannot be told from a file that was typed.

**Tests.** The script.
