# Long load is in no log after a crash

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a load that has been saving rows since before the last minute has no line in the access log if its node is killed.
- **Cause:** a load's frames were kept out of the minute's counts, and its own line comes when it ends.
- **Fix:** each frame counts as a write of that minute, under its protocol.
- **Cost:** one more line a minute for each token that loads.
- **Tests:** `tests/bugs/guards/bug_long_load_is_in_no_log_after_a_crash.py`.
