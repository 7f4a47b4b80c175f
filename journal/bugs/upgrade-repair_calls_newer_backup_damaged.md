# A repair called a newer release's backup damaged

Found by an independent test of the way back.

**How it showed.** After a lowering and the loss of a segment, 0.7.0's `repair --accept-loss` with a backup from level 83 exited with 0, and gave up 100 of the 200 rows that the backup held.

**Cause.** A catalog that could not be opened counted as damaged, also where its level was the reason.

**Fix.** A repair refuses a backup above its level before it changes anything. **Cost.** None.

**Test.** `upgrade/repair_calls_newer_backup_damaged`, which needs a binary of 0.8.0.
