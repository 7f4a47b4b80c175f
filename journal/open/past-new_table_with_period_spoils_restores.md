# A new table with a period spoils restores

Script: `tests/bugs/past/bug_new_table_with_period_spoils_restores.py`. Found by the tester of the core.

After `table create debug --retention 1h`, a restore to an earlier time succeeded without the rows of two other tables: one had expired since, and one was
hidden by a period that could still be undone.

Cause: crates/catalog/src/draft/past.rs, `noting_erasure`. The first period of a table that the same intent creates is shorter than the one that it would
inherit, so it is noted as a final shortening and an erasure, though the table has no rows. A restore then applies the present periods as of now
(crates/catalog/src/past/copy.rs, `shortened`).
