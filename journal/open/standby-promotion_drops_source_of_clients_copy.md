# A promotion carries out the erasure that ends a move which the catalog cannot see

A client reads rows, writes them under another name, and drops or deletes the old ones with `--now`. If the standby lacks the new rows and is promoted, it makes the erasure, and has neither.
The same holds for any move that ends in a final `delete`, which [is always carried out](../withdrawals.md#what-is-not-carried-out). 0.8.1 kept the old rows, since it carried out no erasure.
The new rows are stranded ones, so `rejoin` brings them unless the old site is lost for good. This is by reading, and has no script.

Such writes look like any others. The standby could keep whatever was erased after any write that it lacks, but on a busy cluster that is everything, and erased rows would show again at each promotion.
So the two promises exclude each other here. `docs/standby.md` says to let the standby catch up before the last step of a move.
