# Backups stayed refused for the expired rows of a slot that was sealed over

- **Found by** an independent tester, a model.
- **How it showed:** each repair stored those rows again, their owner dropped them, and `backup` asked for another repair. It was never released.
- **Cause:** the search for such rows let nothing expire.
- **Fix:** it leaves out what had expired by both the cluster's last cut and the command's clock.
- **Rejected, without being built:** the command's clock alone. If that is ahead, a backup would replace the only copy of rows that still show.
- **Cost:** rows that have expired since the last cut still refuse a backup until the next.
- **Test:** `tests/bugs/admitted/bug_backup_stays_refused_for_expired_rows_of_sealed_slot.py`.
