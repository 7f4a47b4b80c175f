# Shuffled groups come twice

Found by an independent tester of 0.9.0.

**How it showed.** `GROUP BY` a tag of very many values gives some groups in several rows, each with a part of its count and sum.

**Cause.** A scan's only frame was not merged, since an owner's frame has each group once. A frame out of a bin has the rows of many such frames.

**Fix.** Whoever hands frames to the merge says how they were made (`Made` in `fetch/merge.rs`). Only an owner's lone frame is passed on as it is.

**Cost.** One merge of under 48 KiB for each small part.

**Test.** `tests/bugs/divided/bug_shuffled_groups_come_twice.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
