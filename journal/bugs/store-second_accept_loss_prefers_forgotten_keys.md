# A merge trusted the group that had never accepted a loss

Script: `tests/bugs/store/bug_second_accept_loss_prefers_forgotten_keys.py`. Found by an independent test of the store's second fixes, during this round.

**How it showed.** An earlier release had accepted a loss, which took two directories out of the map, and they were written again on another
ring. After a later `--accept-loss` with a disk that lacked nothing, 40 of 126 objects got 404 and others had old values. 0.5.0 kept them
all.

**Cause.** [The merge](store-accept_loss_deletes_keys_on_intact_disks.md) took a group that had never accepted a loss to hold the current
keys. It can hold keys that the map forgot, while the other group has taken every put since.

**Fix.** Of two values the later `Last-Modified` stays, whichever group has it. A key that the holder lacks is left out only if the groups
look like a lost move and the holder has a newer key in those slices. Such a merge copies one key at a time, oldest first, so that it can be
taken up again.

It costs this: the choice rests on the processes' clocks, and after a lost move the deleted keys that are newer than all that are left come
back. It is still a judgement. If both groups took puts in the same slices in turns, a key of the one that accepted a loss can be left out.
Only a record of each slice's holder, which needs a store level, would settle it.

**Tests.** The script, and the other scripts on `--accept-loss`. No test interrupts a merge.
