# Clean stop throws away the memo

Found by an independent tester of 0.9.0.

**How it showed.** A store process that is restarted cleanly beside a dead peer waits for that peer, if its other peer stalls during the stop or it crashes as it starts.

**Cause, as the tester read it.** `Group::part` (crates/store/src/group/parting.rs) removes the memo first, even when it has found no keeper, and sends `Ask::Keep` once without looking at the answer. `claim_word` makes the keeper forget the word, and the next memo is written only when the recovery has ended (recovery.rs).

**Fix.** A clean stop keeps the memo, with the keeper's ticket alone, unless the word was kept and both peers were met.

**Cost.** None.

**Test.** `tests/bugs/blobs/bug_clean_stop_throws_away_the_memo.py`.
