# Saved write of client that left is in no log

- **Found by** an independent tester of 0.9.0.
- **How it showed:** writes whose client leaves before the answer are saved, and show neither in the access log nor in `system.tokens`.
- **Cause:** a write was counted after its answer, and its future is dropped when its client goes.
- **Fix:** a guard counts it on drop, for its token, its database and the log. One that was on its way counts as in doubt.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_saved_write_of_client_that_left_is_in_no_log.py`.
