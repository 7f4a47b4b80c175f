# A request that is held up before it reaches a node counts as new

Script: `tests/bugs/history/bug_request_held_before_any_node_counts_as_new.py`. It is what [the fix for late writes](../bugs/known-write_after_its_504.md) leaves. A repeated drop by name is the same case.

**Why no node can fix it.** Take two runs. In one, a relay passes on `v=1` after its client has given up and saved `v=2`. In the other, a client saves `v=2` and then sends `v=1`.
The nodes get the same bytes at the same times in both. The second must end with 1 (P6), so the first does too. Only a version or a deadline from the client could tell them apart,
and line protocol has neither.
