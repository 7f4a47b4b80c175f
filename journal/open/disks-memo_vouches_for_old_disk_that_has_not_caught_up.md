# Memo vouches for old disk that has not caught up

Script: `tests/bugs/disks/bug_memo_vouches_for_old_disk_that_has_not_caught_up.py`. Found by an independent tester of 0.8.0.

**How it shows.** A process that came back on an old copy of its disk, and crashes before it has caught up, then votes beside one peer, and acknowledged puts are lost.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/resuming.rs:97. The first start learns from process 2 that the disk is behind, but keeps that floor in memory alone (recovery.rs:113), and `keep_memo` writes a memo at once. The second start takes the memo for proof that the disk has forgotten nothing, and asks only process 1. `part` has the check that is missing here: `reaches_floor`, parting.rs:79. Only by chance does `reach_floor` spoil the memo's ticket: by reading, after 0.2 s in the groups that the process usually leads, and otherwise 25 ms after each new memo.

**Attempts.** None yet.
