# A replacement in a copy of a store took the memos of a stopped original

Script: `tests/bugs/store/bug_replacement_in_a_copy_takes_memos_of_a_stopped_original.py`. Admitted by the author of [the earlier fix](store-replacement_in_a_copy_takes_its_originals_memos.md), and then shown by this script.

**How it showed.** The original had crashed, and could then not start beside one peer. It was listed as a loss, but the script shows an outage: the copy's tickets are void at the original's peers, so nothing votes by them.

**Cause.** A process on an empty folder kept its memos apart only if it found them locked.

**Fix.** Every process that joins from an empty folder names its memos after its address, and the look for a lock is gone. 0.8.1 reads the same sign in the folder, so it finds them after a roll back. It costs nothing.

**Test.** The script.

## A machine that is resumed from a snapshot of its memory

This was admitted beside it, and was not run, since no fix exists. Let A, B and C be a group, with B cut off at time t. A is snapshotted at t, runs on, and commits an entry with C. Then A is put back to its snapshot, C dies, and B returns.
A and B now have exactly the memory, disks and messages that they would have if A had only been paused at t and C had died then. In that run they must go on, since the store serves with one process down. So they go on in this one,
without the entry. An identity for each run does not help, because the snapshot has it too. It is listed under what is not promised.
