# The first change of a long pipeline outlives its client

Script: `tests/bugs/postgres/bug_first_change_of_long_pipeline_outlives_its_client.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** asyncpg sent a long `executemany` to a paused node, and was killed. When the node resumed, it ran the first `UPDATE` over a later, acknowledged one.

**Cause.** `change` in `crates/postgres/src/session/queries.rs` sends earlier answers only before the second change, so nothing has drawn a reset yet.
