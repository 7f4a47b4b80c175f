# Two accepted losses were ordered by the clock

Scripts in `tests/bugs/store`: `bug_two_losses_with_a_clock_that_went_back.py` and `bug_given_up_disk_wins_a_cold_start.py`. Found while fixing
[the case with true clocks](store-disk_without_rosters_undoes_puts_after_two_losses.md).

**How it showed.** The second loss went on from a snapshot older than the first, under clocks that were behind those of the first. A disk that it had given
up was started without its rosters, had the later era, and undid every write since.

**Cause.** Nothing that is left at the second loss knows of the first, so no number can order them. Raft prefers the higher.

**Fix.** The returning replica looks for the fork itself, before it has a say (`group/rivals.rs`). A state already records which leader wrote each entry, and so which eras it has been through,
and a survey already tells what each other replica has committed. If it would overrule one that was running before it came, it empties itself. If all start together it waits,
unless its history descends from the others'. No format changes, and the other replicas may be of any release.

**Why a cold start waits.** Two disks of one fork and one of the other look the same whether one disk has come back or two. A majority would destroy the present history in the second case.

| Not built | Why |
|---|---|
| A random era | The old history is the higher half of the time |
| The running replicas refuse the disk | Older releases would not, and it changes elections in stores that never accepted a loss |
| Counting eras again, without the clock | A returning process of 0.6.0 has only their order to go by. And an era's number must differ from its rival's for descent to be seen |

**A trap.** A log that ends later than another's committed entry need not have it: an uncommitted tail can outrank an entry that a later leader commits. So within one era only
committed entries are compared.

**Cost.** A pass over the log's IDs at each start. A cold start with a given-up disk can need the operator, where with true clocks it did not.

**The seats too.** The disk's seating has the later era as well, and brought back retired holders (`bug_given_up_disk_brings_back_its_seats.py`). Now a seating that comes from a log gives way to one of another
era that a member has, a replaced disk's is not taken, and a replica's state counts only once it has recovered.

**Limits.** A disk that keeps its rosters, and whose generation is not below that of the slot's present disk, can still bring back its seats. That needs the wrong clock, seats that have passed, and that no process
which had heard of the first loss was left at the second. Groups then wait for their former holders, and no process deletes a group that those lack. It has [since been fixed](store-given_up_disk_with_rosters_brings_back_its_seats.md).

**Tests.** The scripts, and the unit tests in `group/rivals.rs`.
