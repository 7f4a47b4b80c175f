# `rejoin` ends at the first failure of a request that took a minute

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** when the primary's node hangs for 60 to 90 s during the merge, and is restarted.
- **Cause.** `ask` counts its patience from the start of the failed request.
