# While a database's order changes about once a second, its stream goes untrimmed for minutes

Script: `tests/bugs/homes/bug_orders_that_keep_changing_stop_trimming.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. by reading. crates/stream/src/writer/trim.rs:160 takes a shard that has not reported for one that has flushed nothing, and does not pass on what its ancestors had reported. An owner reports only once the shard is in `Manifested` (crates/shard/src/stream/attend.rs:67), which takes at least 1 s (crates/chores/src/vouch.rs:17). By then, or before the writer's next round, it has been split or replaced again. Since crates/cluster/src/steward/partitions.rs:96 compares the number of tables, any new table causes a change at the next survey.

No fix has been tried.
