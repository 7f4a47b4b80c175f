# A copy of a store took its original's memos

Script: `tests/bugs/store/bug_copy_of_a_store_takes_its_originals_memos.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** A copy of all disks ran at other addresses on the same machine. The original then did not serve after a crash beside one peer.

**Cause.** A memo was named after the store, the slot and the group.

**Fix.** A process whose every address is new leaves a file `moved` in its folder. Its memos are then named after its address too.

**Cost.** In such a store, a crash and a start of 0.8.0 in one step need both peers.

**Tests.** The script.
