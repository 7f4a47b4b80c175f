# A fork that had overtaken the other side, and then accepted a second loss, went unseen

Script: `tests/bugs/store/bug_fork_that_overtakes_and_loses_again_goes_unseen.py`. Admitted by the author of [the earlier fix](store-fork_that_changes_more_seats_goes_unseen.md), and then shown by this script.

**How it showed.** On 0.8.1 the ring that had been away took the other side's seats, and deleted 11 files of groups that only it held.

**Cause.** A seating's version says with how many changes its latest era began. A second loss overwrote the count that gave the fork away.

**Fix.** A seating keeps that count for every earlier era too. A fork is an era that the other side does not know, and that began with fewer changes than the other side has.

| Option | Verdict |
|---|---|
| A chain of hashes, in a new field | The store's level never falls, so a new layout would end the way back to 0.8.1 |
| A hash of each change, as a key of `moved` | It fits, but grows with every replacement, in a message that is sent five times a second |
| Keeping the first era's count in place of the latest | It finds this fork, and misses one at the second loss |
| **The counts, as entries of `moved` under IDs that no group has** | Chosen. 0.8.1 stores and forwards them, and reads none. Only a store that has accepted two losses has any |

A first script lost the disks of a ring that had the same indexes as the one that was away. That ring then stopped by another rule, so it showed nothing.

**Cost.** Eight bytes for each accepted loss after the first. An era that 0.8.1 begins drops the count of the one before, which leaves the earlier rule.

**Tests.** The script, and `a_seating_forks_from_just_those_that_it_did_not_come_from_however_many_eras_follow`.
