# Shuffled groups come twice

Found by an independent tester of 0.9.0.

**How it showed.** `GROUP BY` a tag of very many values gives some groups in several rows, each with a part of its count and sum.

**Cause, as the tester read it.** `merge_until` in crates/sql/src/fetch/merge.rs does not merge a scan that has only one frame (`needs_no_merge`), since an owner's frame has each group once. But `Shuffle::frames` in fetch/shuffle.rs gives frames out of `FrameBins`, whose `push_by` strings together the rows of many owners' frames. A bin that stayed under `staged_bytes` (48 KiB by default) is one frame, with a group in it several times.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_shuffled_groups_come_twice.py`.
