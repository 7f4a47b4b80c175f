# A feed that is many events behind stalls its node

Script: `tests/bugs/past/bug_feed_behind_many_events_stalls_its_node.py`. Found by an independent tester of the core.

After a load had made 150,000 tables, one consumer's pages held another database's writes for over 10 s, and got the node evicted. That was a debug build.

Cause: `pass_entry` (crates/feed/src/step.rs) goes through all later events for each of an entry's own, and never yields.
