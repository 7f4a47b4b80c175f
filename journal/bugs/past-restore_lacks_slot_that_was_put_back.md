# A restore lacked a slot that was put back

Found by an independent tester of the past. `tests/bugs/past/bug_restore_lacks_slot_that_was_put_back.py` shows it.

**How it showed.** A restore to a time in a dead writer's outage lacked its last rows.

**Cause.** The successor noted a slot that it could not read as if there had been none.

**Fix.** The note says that it was unreadable, and a restore into that lull gets 409, as in 0.8.0. The slot's date is lost with it. So a lull that another node's cut ended in the five minutes
before the seal is refused too.

**Tests.** The script, with and without `--control`.
