# A query node lacks rows that an undelete has shown

Script: `tests/bugs/load/bug_query_node_lacks_rows_that_undelete_has_shown.py`. Found by the tester of the core.

During an undelete the owner showed the rows again. Two seconds later a query node answered 200 without them.

Cause: The owner shows the rows once its manifest lists them (crates/shard/src/past/graft.rs, `carry_out`). A follower must read that manifest only after the
graft's end (crates/shard/src/scan/run.rs, `purged_for`), which waits until every shard of the database has also flushed and rewritten
(crates/shard/src/purge.rs).
