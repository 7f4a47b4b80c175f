# A replacement in a copy of a store took its original's memos

Script: `tests/bugs/store/bug_replacement_in_a_copy_takes_its_originals_memos.py`. Found by an independent tester of [its sibling's fix](store-copy_of_a_store_takes_its_originals_memos.md).

**How it showed.** A copy of a store ran on its original's machine, and one of its processes was replaced by an empty one. The original then did not serve after a crash beside one peer.

**Cause.** Only a folder that had moved knew that its store was a copy.

**Fix.** A process that joins from an empty folder, and finds its memo locked by one that runs, names its own after its address from then on.

**Cost.** For that process, a crash and a start of 0.8.0 in one step need both peers. If the original is down just as the replacement joins, they still share their memos. Naming every memo after its address would end that,
but 0.8.0 would find none after a roll back.

**Tests.** The script.
