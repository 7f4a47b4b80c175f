# A scan that began as its owner left was broken off

Found by the simulation, in a roll back after a lowering. There is no script, since the moment is a few milliseconds long.

**How it showed.** A query at a ready node failed with "a scan broke off", against P7.

**Cause.** A draining node waited until it had no cursor, and then left. A scan that was waiting for its snapshot had none yet. It got one afterwards, and sent its first page.
From then on it could not start again at the shard's new owner.

**Fix.** Once the node has found itself without a cursor, it opens no more, and the asker goes to the next owner. That reply is one that 0.6.0 knows.
Counting the scans that wait was rejected on paper: it misses one that is still on its way.

**Cost.** None.

**Tests.** `a_scan_that_reaches_a_leaving_owner_goes_to_the_next`.
