# A promotion left an undelete half done, if the standby was slow to copy for it

- **Found by** the author of [the fix for a prompt standby](admitted-promotion_leaves_undelete_half_done.md), a model, as its limit.
- **How it showed:** the promoted site had 9,240 of 60,000 rows, for good.
- **Cause:** after 20 s the standby showed cuts again, in which some shards had their rows back, and it lacked what the others needed.
- **Fix:** a cut with an undelete waits for what that reads, as for any other object. Every 3 s the round asks for a newer cut, which needs none of it once the undelete has ended.
- **Why that was rejected before:** a promotion would lose all writes of the wait. But the wait is no longer than the undelete takes at the primary, the lag and the `problem` show it, and `rejoin` merges
  those writes. Half an undelete is silent, and nothing mends it. Revocations [go ahead](../withdrawals.md) meanwhile.
- **Not built:** revealing an undelete in one entry. Shards would list parts that scans, compactions, splits and rollups all pass over until then, which is a new form of manifest. It would spare the lag.
- **Cost:** a standby on a slow link can fall behind by a whole undelete's duration.
- **Test:** the script of this name.
