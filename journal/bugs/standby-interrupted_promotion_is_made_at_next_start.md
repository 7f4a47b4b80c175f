# An interrupted promotion was made at the next start

- **Found by** reading, after the fixes beside it.
- **How it showed:** a sound primary was superseded.
- **Cause:** [as for a switch](standby-failed_switch_is_made_at_next_start.md).
- **Fix:** the same. One whose entry has been chosen still goes on, since that may have been stored.
- **Cost:** none besides.
- **Test:** `tests/bugs/standby/bug_interrupted_promotion_is_made_at_next_start.py`.
