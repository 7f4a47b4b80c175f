# A full standby never frees its disk

Script: `tests/bugs/standby/bug_full_standby_never_frees_its_disk.py`. Found by the tester of the operator's tools.

## How it showed

A standby whose disk has filled never follows again, though the database that filled it has been dropped for good at the primary. It was found by reading, and
lasted for all of the 90 s that it was watched.

The standby holds a database of 40 MiB, and its disk is then 4 MiB short. The database is dropped with `--now`. In the control the disk has 4 MiB to spare.

## Cause

The drop reaches a standby only in a cut, whose entries and manifests are first put under `site/` (crates/standby/src/mirror/follow.rs:136, :183). Those keys
are not vital, so the store refuses them, as it does the cut's slots. The sweep deletes nothing until a later cut has come (mirror/sweep.rs:100).
