# Segments never cross a slow uplink

Found by an independent tester of 0.9.0.

**How it showed.** Behind a slow uplink a node gives up its puts to the segment store while they are moving, and sends them again for good, so the backlog never falls.

**Cause, as the tester read it.** `Sender::watched` (crates/blob/src/s3/request.rs) counts a body as moving only when the connection takes a piece of 512 KiB. The buffers of the client and the kernel take about a megabyte at once, so a put that gets under about 100 KB/s is dropped after `STALL_TIMEOUT`. crates/shard/src/tiers.rs keeps its `MOVES_AT_ONCE` of four, and the first failure drops the other three. A dropped put's bytes still drain from the kernel, and slow the next attempts.

**Fix.** Nothing shows how fast the buffers of a connection drain. So each large put that stalls doubles the patience for the next, up to 16 times, and each quick one halves it.

**Cost.** After such stalls, a large put to a store that hangs is given up later.

**Test.** `tests/bugs/blobs/bug_segments_never_cross_a_slow_uplink.py`.
