# The second of two volumes that are put back in turn exits

Script: `tests/bugs/store/bug_second_disk_that_is_put_back_exits.py`. Found by an independent test of the operator's tools. Nothing is lost.

Once the first volume is back, the process that still runs on an empty folder is exactly a replacement, and takes the slot. Its own disk is then one that has been
replaced, and letting that in again is [the bug that was fixed before](../bugs/store-replaced_machine_ousts_its_replacement.md). So the program is unchanged.

**Why it stays.** Until the second volume is put back, nothing differs from a history in which that disk is gone for good. There the store must go on by itself, as it does with any one empty disk, so the empty process
takes the slot. The volume then meets a roster in which it has been replaced, and that is also all that it sees if it was given up by `--accept-loss` and holds the only copy of some objects. Joining unasked would destroy those.
[Comparing histories](../bugs/store-two_losses_with_a_clock_that_went_back.md) could tell many such disks apart, but not one whose last puts lie in a tail that it does not know to be committed, after a loss that began no era.
The gain would be one command, so the disk exits and names it.

| Considered, and not built | Why |
|---|---|
| A process that has waited for its disk never takes the slot until it is restarted | The first one needs its answer to recover. If the second disk is really gone, the store would stay down where it now goes on by itself |
| A replaced disk joins anew if its successor had the same address | A name can have been pointed to a new machine, which the old one would oust when it wakes |

**Built, and taken back** (5f400b1d). A replaced disk joined anew if every neighbour had caught up and reached it at its successor's address, and the root group had
accepted no loss since. That was thought safe. An independent test then [lost acknowledged puts in three ways](../bugs/store-returning_disk_undoes_puts.md),
since a disk cannot always tell that it has been given up.

**Built again, and taken back.** The disk joined if another replica's log had its history. The script held, and an independent test [lost acknowledged puts](../bugs/store-volumes_put_back_after_a_roll_undo_puts.md) in two more ways.
A third attempt would have to mark the disk as forgetful, and take proof only from a replica that has caught up.

The runbook was at fault, and now says to stop all such processes first, which is the script's control. The script still takes them in turn, and so still shows it.
