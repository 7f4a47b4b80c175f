# A promotion leaves an undelete half done, if the standby was slow to copy for it

- **Found by** the author of [the fix for a prompt standby](../bugs/admitted-promotion_leaves_undelete_half_done.md), a model, as its limit.
- **It shows** so: the standby cannot get what an undelete reads within 20 s, and the primary is then lost. The promoted site had 9,240 of 60,000 rows. The undelete had not been acknowledged.
- **Cause.** After 20 s the standby shows cuts again, in which some shards have their rows back. The others' rows are then only at the lost site, so nothing at this one can finish it.
- **Attempt.** The fix holds cuts back for those 20 s. Holding them until all is copied would end this, but a promotion would then lose every write that was acknowledged meanwhile, which is worse.
