# A standby abandoned slow copies for an undelete

- **Found by** a tester of the fixes, a model, from reading.
- **How it showed:** with reads that were held for 24 s and then took 4 s, a promotion after 50 s had only one shard's rows.
- **Cause:** a timeout dropped the copy in hand, first after 20 s and then after every 3 s.
- **Fix:** the time is looked at only between steps, of 16 MiB or 64 objects.
- **Cost:** [that of waiting](admitted-promotion_leaves_slowly_copied_undelete_half_done.md).
- **Test:** the script of this name.
