# A memo vouched for an old disk that had not caught up

Script: `tests/bugs/disks/bug_memo_vouches_for_old_disk_that_has_not_caught_up.py`. Found by an independent tester of the bundled store.

**How it showed.** A process came back on an old copy of its disk, and crashed before it had caught up. It then voted beside one peer, and 20 acknowledged puts were lost. `stores trust` lost them too.

**Cause.** The floor was in memory alone.

**Fix.** The floor is in the mark and in the memo, and a start beside one peer keeps to it. `stores trust` is refused if no replica within reach has the floor. See [the design](../store-runs.md).

**Cost.** Two syncs of the mark for a replica that starts behind.

**Tests.** The script, `bug_trust_is_taken_for_a_disk_that_was_seen_to_be_old.py`, and `NO_MEMO_FLOOR` in `models/restarts.pml`.
