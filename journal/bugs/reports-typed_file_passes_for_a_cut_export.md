# A typed file passed for a cut export

Script: `tests/bugs/reports/bug_typed_file_passes_for_a_cut_export.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** Its last line was refused. 0.8.0 loaded it.

**Cause.** Only the three lines before were looked at.

**Fix.** An earlier line without a time shows that it is no export.

**What cannot be fixed.** If all earlier lines have times, the file is byte for byte [an export that was cut in a value](reports-export_cut_in_a_value_saves_it_short.md). It is refused, and a line end mends it.
