# A feed that is behind many erasures stalls its node

Script: `tests/bugs/past/bug_feed_behind_many_erasures_stalls_its_node.py`. Found by an independent tester of the core.

After 90,000 final deletes, one consumer's page held another database's writes for over 10 s. That was a debug build.

Cause: `Gone::takes` (crates/cuts/src/erased.rs) tries each deletion on each row, and a step of 4,096 rows never yields.
