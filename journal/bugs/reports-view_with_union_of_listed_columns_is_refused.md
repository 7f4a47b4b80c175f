# A view with a union of listed columns was refused

Script: `tests/bugs/reports/bug_view_with_union_of_listed_columns_is_refused.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** A sound view got 400 after the upgrade.

**Cause.** An unreleased fix brought it in. Once one union had a `*`, all were tested.

**Fix.** Columns that a branch selects by name are left out of the test.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
