# Small puts filled two disks beside a roomy one

Script: `tests/bugs/disks/bug_small_puts_fill_two_disks_beside_a_roomy_one.py`. Found by an independent tester of the bundled store.

**How it showed.** Vital puts were never refused, and then no delete worked.

**Cause.** The leader looked only at its own disk for the last eighth of `--min-free`.

**Fix.** A follower must have that room too. Its profile is up to 0.2 s old, so the leader subtracts what it has sent since. A follower below the eighth leaves small bodies to one above it: going by the second roomiest disk alone fails, since a follower that has fallen behind keeps its room.

**Cost.** One `statvfs` for each body on a disk below half of `--min-free`.

**Tests.** The script, and `small_puts_leave_room_on_a_full_disk_beside_a_dead_process`.
