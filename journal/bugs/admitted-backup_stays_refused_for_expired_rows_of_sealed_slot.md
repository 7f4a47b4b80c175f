# Backups stayed refused for the expired rows of a slot that was sealed over

- **Found by** an independent tester, a model.
- **How it showed:** each repair stored those rows again, their owner dropped them, and `backup` asked for another repair. It was never released.
- **Cause:** the search for such rows let nothing expire.
- **Fix:** it leaves out what had expired by the time that the cluster has recorded, which is the one that its owners destroy rows by.
- **Rejected, without being built:** the command's clock alone. If that is ahead, a backup would replace the only copy of rows that still show.
- **First attempt:** the time of the last cut. That follows a jump of the clocks.
- **Cost:** one get.
- **Test:** `tests/bugs/admitted/bug_backup_stays_refused_for_expired_rows_of_sealed_slot.py`.
