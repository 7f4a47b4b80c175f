# A rejoin counted a retried undelete twice

- **Found by** the author of an earlier fix, a model, by reading. 0.8.0 has it too.
- **How it showed:** the primary had deleted a stranded row's time twice, and taken one delete back at the second try. The row was merged.
- **Cause:** beside a node of 0.8.0 the feed tells of an undelete as it begins, so also of one that then fails. Each event took one delete back.
- **Fix:** the merge passes over the events of the undeletes that the log shows to have failed.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_counts_retried_undelete_twice.py`.
