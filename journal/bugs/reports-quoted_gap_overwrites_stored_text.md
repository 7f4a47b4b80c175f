# A quoted gap overwrote a stored text

Script: `tests/bugs/reports/bug_quoted_gap_overwrites_stored_text.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** `""` was a text in the first rows and no value later.

**Cause.** An unreleased fix brought it in. Spare quotes were noticed row by row.

**Fix.** The first 400 rows decide for the whole file.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
