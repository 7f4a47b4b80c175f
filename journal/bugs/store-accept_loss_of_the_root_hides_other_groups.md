# --accept-loss of the root group hid keys on sound groups

Script: `tests/bugs/store/bug_accept_loss_of_the_root_hides_other_groups.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** After the root group had gone back, an old object on three intact disks got 503 for good, and one in a newer directory got 404.

**Cause.** Fences and tickets are indexes of the root group's log, which was now behind them. And nothing mended the map from the groups.

**Fix.** Accepting a loss begins an [era](store-disk_from_before_accept_loss.md). In a new one the root group gives no route until its leader has
done this (`balance/remap.rs`):

1. Put the era into the seating's version, at which every process forgets its routes.
2. Read each group's state, and log blank entries until the root's index has passed every fence and ticket.
3. End half-done moves by what the groups show, since the root may have lost the verdict.
4. Place each directory and slice where its keys are. Of two groups with keys in one slice, the later ticket won at first. That
   [deleted sound keys](store-accept_loss_deletes_keys_on_intact_disks.md), and they are now merged.
5. Mark the seating's version as sound.

All of these are entries of level 2. Jumping the index would have spared the blank entries, but is not safe with two processes that accept the loss.

**Wrong turns.** The first build left the stale copies of step 4, which lists and snapshots would have shown. Deleting them under a fresh ticket
would have made the loser the winner when the work was repeated after a crash, so it uses the very next ticket.

**Cost.** Directories whose route is not cached get 503 until every group answers. There is at most one blank entry for each that was lost.

**Limits.** A store at level 1 does not do this. Nor does a root leader of 0.5.0 or earlier.

**Tests.** The script, and `keys_that_moved_are_found_after_the_root_group_has_lost_the_moves` in `crates/store/tests/store/moving.rs`. No test
is sure to reach step 3.
