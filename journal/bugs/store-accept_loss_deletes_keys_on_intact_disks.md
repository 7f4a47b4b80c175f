# Making the map again deleted keys on intact disks

Script: `tests/bugs/store/bug_accept_loss_deletes_keys_on_intact_disks.py`. Found by an independent test of the store's fixes. It was a regression of
[the fix that makes the map again](store-accept_loss_of_the_root_hides_other_groups.md), and was never released.

**How it showed.** A directory was emptied, left the map, and was placed on another ring. Its first group then went back to before the delete.
All 20 new objects were deleted from three intact disks. Release 0.5.0 had only hidden them.

**Cause.** Of two groups with keys in one slice, the one with the lower ticket was taken to have lost a move, and its keys were dropped. But a
ticket is of a group's last move of any directory, and a placement gives none. With equal tickets neither won, and keys were listed but got 404.

**Fix.** No state says which group had a slice last, so the store no longer guesses and deletes (`balance/remap.rs`). It calls a group *sound*
if its era is 0, which means that it has never accepted a loss.

- The slice goes to a sound group before another, and then to the one with more bytes. That only spares copying.
- The other group's keys are copied over before they are dropped. Of two values of one key, a sound group's stays, and else the later by its clock time.
- They are dropped uncopied only if they are on a group that is not sound, and the holder is sound and has a later ticket. That is the lost move,
  where copying would undo the holder's deletes.

The same mistake was in the step that ends half-done moves: a frozen source gave way to *any* group that showed keys of the part. That could be
a group that had gone back, or another source of a directory that was being removed. It now gives way only to the target of its own move.

The last two rules lost keys in turn, and were [replaced](store-second_accept_loss_prefers_forgotten_keys.md).

**Designs that were not built.** Letting the sound group win and dropping the rest would pass the script. But an era says only that a group
accepted a loss at some time, and a loss under 0.5.0 began none, so that too can delete the only copy. Always merging would bring back deleted
keys after every lost move.

**Cost.** No format changes. A merge can bring back deleted keys, needs room on the group that gets them, and rests on clocks where both groups
or neither are sound. Keys outside `catalog/` get 503 while it runs. A group that is not sound can still lose keys uncopied, if a root leader of
0.5.0 placed their directory a second time.

**Tests.** The script, and `keys_that_moved_are_merged_if_both_of_their_groups_have_accepted_a_loss` in `crates/store/tests/store/moving.rs`,
which runs the merge on moved keys. No test is sure to reach the half-done moves.
