# A final drop of a dropped field with a `*` missed its namesakes

Found by an independent tester. `tests/bugs/past/bug_final_drop_of_starred_field_misses_namesakes.py` shows it.

**How it showed.** `email*` was dropped, and again with `--now`. An undrop of the earlier table still had it.

**Cause.** The namesakes were reached by a pattern, which cannot spell a `*`.

**Fix.** `Hint::Named` carries a literal name. An order is judged by the release that took it, so this needs no level.

**Cost.** None.

**Tests.** The script.
