# An export cut within a time saved a point in 1970

Script: `tests/bugs/reports/bug_export_cut_in_a_time_saves_point_in_1970.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** The load succeeded.

**Cause.** Any timestamp showed that the last line was whole.

**Fix.** After a heading, only a line end or 19 digits do. A file without a heading is read as before.

**Tests.** The script.
