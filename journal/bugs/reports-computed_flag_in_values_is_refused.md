# A computed flag in `VALUES` was refused

Script: `tests/bugs/reports/bug_computed_flag_in_values_is_refused.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** `1::int` for a boolean got 400.

**Cause.** An unreleased fix brought it in. Such cells no longer passed through text.

**Fix.** The conversion takes 0 and 1 for a boolean, and a NULL of any type.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
