# A stray delimiter passed for a trailing one

Script: `tests/bugs/reports/bug_stray_delimiter_passes_for_a_trailing_one.py`. Found by an independent tester of these fixes.

**How it showed.** `2,3` was saved as two cells. 0.8.0 was right.

**Cause.** Rows alone could show that a delimiter ends them.

**Fix.** Only the header can.

**Tests.** The script.
