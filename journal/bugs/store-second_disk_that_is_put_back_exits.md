# The second of two volumes that were put back in turn exited

Script: `tests/bugs/store/bug_second_disk_that_is_put_back_exits.py`. Found by an independent tester of the operator's tools.

**How it showed.** Two volumes were not mounted. Once the first was back, the process that still ran on an empty folder took its slot over, and its own disk then exited at every start.

**Cause.** A disk that had been replaced was never let in again, since it may have been given up by `--accept-loss`, or may be [a machine that would oust its replacement](store-replaced_machine_ousts_its_replacement.md).

**Attempts that failed.** The first went by the roster's era, and [lost puts in three ways](store-returning_disk_undoes_puts.md). The second compared histories with any other replica, and [lost them in two more](store-volumes_put_back_after_a_roll_undo_puts.md).

**Fix.** Such a disk joins only where it does no more harm than an empty folder, which may always join. `crates/store/src/group/returning.rs` has the rules. Beyond the second attempt:

- Both others of each of its groups must have caught up, so returning disks cannot vouch for each other.
- It marks itself forgetful before it joins, as an empty replacement is.
- No replica begins to recover before the process has heard a roster, so it has had no say under its old generation.
- It stores nothing that it hears meanwhile. One that is refused exits with the roster that it had.

**Cost.** A disk that is refused can take 5 s to exit. Below store level 3, at a new address, or after a seat has passed, it still exits at once.

**Tests.** The script, those of both failed attempts, and `a_volume_takes_its_slot_back_only_beside_both_of_its_neighbours`.
