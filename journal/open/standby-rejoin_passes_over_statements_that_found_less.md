# Rejoin passes over statements that found less

Script: `tests/bugs/standby/bug_rejoin_passes_over_statements_that_found_less.py`. Found by an independent tester of 0.8.0.

**How it shows.** `rejoin` merges stranded points that a statement at the new primary covers, if that found only others, or nothing.

**Cause,** model-labelled and as of 0.8.0. As for bug_rejoin_brings_rows_that_delete_did_not_find.py.

**Attempts.** None yet.
