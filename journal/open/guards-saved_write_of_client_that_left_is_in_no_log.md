# Saved write of client that left is in no log

Found by an independent tester of 0.9.0.

**How it showed.** Writes whose client leaves before the answer are saved, and show neither in the access log nor in `system.tokens`.

**Cause, as the tester read it.** crates/door/src/write/mod.rs, `Door::write`, calls `self.log.wrote` and `tab.close` after `save` has returned. The request's future is dropped when its client goes, while its batch is already with the writer. Other requests have a `Visit`, whose line is written on drop.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_saved_write_of_client_that_left_is_in_no_log.py`.
