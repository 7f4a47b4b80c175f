# `rejoin` calls an undropped database dropped

Script: `tests/bugs/standby/bug_rejoin_calls_undropped_database_dropped.py`. Found by an independent tester of the operator's tools.

The new primary dropped a database and brought it back with `undrop --as`. `rejoin` set its stranded points aside under the old name, since "the primary has dropped
that database". 0.8.0 has it too.

Cause: The merge finds the database by the old name, and not by the shared ID (crates/standby/src/stranded/merge.rs, `start`).
