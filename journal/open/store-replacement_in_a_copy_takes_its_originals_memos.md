# A replacement in a copy of a store takes its original's memos

Script: `tests/bugs/store/bug_replacement_in_a_copy_takes_its_originals_memos.py`. Found by an independent tester of [its sibling's fix](../bugs/store-copy_of_a_store_takes_its_originals_memos.md). It is open, and loses nothing.

**Cause.** Only a folder that has moved knows that its store is a copy.

**Left to try.** Nothing was built. Name every memo after its address. 0.8.0 would then find none, so that must wait until no roll back reaches it.
