# Volumes that are put back after a roll undo puts

Script: `tests/bugs/store/bug_volumes_put_back_after_a_roll_undo_puts.py`. Found by an independent test of the store. It is open.

All three processes were rolled onto a wrong `--dir`, and took puts. They were then stopped and started on their own disks, as the runbook says. All became ready, all eight puts were missing or undone, and a conditional creation won twice. Under 0.8.0 two of the disks exit as replaced.

**Cause.** In `crates/store/src/returning.rs`, a stale replica that has no say yet is proof enough that a disk is merely old, and the disk joins as one that has forgotten nothing.
