# Orders that keep changing stop trimming

- **Found by** an independent test of 0.8.1. It lost nothing and gave no wrong answer.
- **How it showed:** while a database under `partition --by` got new tables all the time, its stream went untrimmed for minutes.
- **Cause:** each new table gave the database a new order, and so new shards, at the next survey. A shard reports its flushes only once its manifest is on record, which takes over a second, and the floor waits for every shard.
- **Fix:** an order that follows soon after another is kept for twice as long as that one, up to 20 s, whatever tables come. An operator's new tag does not wait.
- **Not taken:** passing the reports of ancestors on. Shards that last a second never report at all, so it would take reports ahead of the record, and a level.
- **Cost:** while tables keep coming, a new one waits up to 20 s for its place in the order.
- **Test:** `tests/bugs/homes/bug_orders_that_keep_changing_stop_trimming.py`.
