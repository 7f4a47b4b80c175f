# A long literal cut a saved quotient

Script: `tests/bugs/reports/bug_long_literal_cuts_saved_quotient.py`. Found by an independent tester of the fixes to loaders and statements.

**How it showed.** 1000 / 7.5 was saved as 133.30.

**Cause.** An unreleased fix brought it in. Long literals became decimals in every subquery.

**Fix.** Those of subqueries stay floats if the statement multiplies, divides or calls a function.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
