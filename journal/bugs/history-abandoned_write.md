# A write whose client had gone replaced a newer value

Script: `tests/bugs/history/bug_abandoned_write.py`. Found by an independent test of the core under load, before this round's fixes.

A node's packets were dropped for half a second. Its client gave up after 0.3 s, and overwrote the point through another node. When
the link healed, the first batch arrived and won, in 5 tries of 5.

The cause, the fix, its cost and the other tests are those of [a write after its 504](known-write_after_its_504.md). A client's going
drops its request, and with it the receiver's wait for the batch, so the writer's question gets a no.
