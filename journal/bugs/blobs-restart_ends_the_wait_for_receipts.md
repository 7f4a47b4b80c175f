# Restart ends the wait for receipts

Found by an independent tester of 0.9.0.

**How it showed.** Deleted keys can be read after --accept-loss, if the ring that waits for another's receipts is restarted without the flag meanwhile.

**Cause, as the tester read it.** `may_hold_revived` (crates/store/src/group/fence.rs) is only in memory. `recover` sets it from what this run sees, and from the flag, so a later run takes the look for deleted keys to be done.

**Fix.** That a replica may hold revived keys is kept in its mark.

**Cost.** A byte at the mark's end, which earlier releases pass over.

**Test.** `tests/bugs/blobs/bug_restart_ends_the_wait_for_receipts.py`.
