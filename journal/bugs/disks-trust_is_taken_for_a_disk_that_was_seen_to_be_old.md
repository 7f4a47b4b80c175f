# `stores trust` was taken for a disk that had been seen to be old

Script: `tests/bugs/disks/bug_trust_is_taken_for_a_disk_that_was_seen_to_be_old.py`. Found by an independent tester of the bundled store.

**How it showed.** A run learned that its disk was behind, and was stopped. The next took the operator's word, and acknowledged puts were lost.

**Cause.** The floor was in memory alone.

**Fix.** As for [the memo](disks-memo_vouches_for_old_disk_that_has_not_caught_up.md).

**Cost.** None further.

**Tests.** The script, and `NO_MARK_FLOOR` in `models/restarts.pml`.
