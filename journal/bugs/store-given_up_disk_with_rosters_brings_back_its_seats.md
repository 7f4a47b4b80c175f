# A given-up disk that kept its rosters brought back its seats

Script: `tests/bugs/store/bug_given_up_disk_with_rosters_brings_back_its_seats.py`. Found by an independent test of the check for forks.

**How it showed.** After two losses with a clock that went back, retired processes had their seats again, and every key got 503.

**Cause.** The disk had the slot's present generation and the later era, so every process took its seating at the first greeting.

**Fix.** Its seating cannot have come from the store's, and [is refused](disks-accept_loss_overrules_a_ring_that_it_does_not_name.md). The store goes on without it, and its `/ready` names the cause. Keeping a seating to oneself until one's replicas have recovered was the earlier plan. It was not built, since a process that has missed a change of seats needs the seating to recover.

**Cost.** The disk is not filled anew by itself: start its process on an empty folder.

**Tests.** The script, and `a_later_era_is_a_fork_only_if_it_began_without_a_change_of_seats`.
