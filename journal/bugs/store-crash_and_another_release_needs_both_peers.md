# After a crash, another release needed both peers

Script: `tests/bugs/store/bug_crash_and_another_release_needs_both_peers.py`. Found by an independent tester of the bundled store.

**How it showed.** With one peer down, a process that was killed and started as the other release waited for that peer, and keys got 503.

**Cause.** The memo had gained the floor in its middle, and neither release read the other's.

**Fix.** The memo is laid out as 0.8.0 has it. The floor comes last, and only while there is one, so 0.8.0 refuses just those memos that it would misread.

**Cost.** A memo of 0.8.0 is believed as that release believes it. So the first start after its crash is still open to [what that release forgot](disks-memo_vouches_for_old_disk_that_has_not_caught_up.md). Nothing in such a memo tells the cases apart.

**Tests.** The script.
