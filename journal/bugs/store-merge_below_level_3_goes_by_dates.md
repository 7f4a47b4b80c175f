# Below store level 3, a merge went by dates

Script: `tests/bugs/store/bug_merge_below_level_3_goes_by_dates.py`. Found by a reading of what [level 3](../store-level-3.md) leaves.

**How it showed.** After `--accept-loss`, a key that had been moved, deleted and put again had its first value, which a fast clock had dated.

**Cause.** A group that has begun no era may yet have gone back under 0.5.0, so its value could not be preferred. Only the dates were left.

**Fix.** At level 2 the root leader compares each group with the map, and notes in the group that it had no stray keys. The note is a seating, which every release of level 2 keeps and none reads outside the root group. A group that has the note, and no era, has the later value. Setting the other value aside was the other plan: a get would still have given the wrong one.

**Cost.** One reading of each group's keys, and one entry, in a store at level 2.

**Tests.** The script, and its mirror image `bug_merge_trusts_a_loss_that_left_no_era.py`.

## If the disks are lost before the upgrade

The dates then still decide, and nothing else can. Take two histories in which 0.5.0 and 0.6.0 make every put and move.
In both, a key has value `a` with the later date on group A, which goes back together with the root group, and `b` with the earlier date on group B, whose era is 0.

1. `a` is put on A by a fast clock. The slice moves to B, where the key is deleted and `b` is put. The root group and A go back to before the move. The right value is `b`.
2. All clocks are true. `b` is put on B, and the slice moves to A, where `a` is put. B goes back to before the move under 0.5.0, which begins no era, and later takes part in another move. The root group
   and A go back to a copy that has `a`. The right value is `a`.

What those releases store is the map as it is now, each group's last ticket and fence, and each object's date. None of it says which way a slice once moved: a ticket or a fence may be from the move of any other
directory, so other moves can make them equal in the two histories. The entries that would tell are freed after a checkpoint. The merge therefore has the same input in both, and must give opposite answers.
