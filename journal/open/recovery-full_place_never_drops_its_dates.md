# A backup's full disk never drops its dates

Found by an independent tester, a model, with [a script](../../tests/bugs/recovery/bug_full_place_never_drops_its_dates.py).

## How it showed

Once dated backups have filled their disk, no backup succeeds there again, though their period has ended or `--keep 0s` is given.

The cluster holds one table of 1 MB at a time, and each is backed up with `--keep 30d` to a disk of 12 MiB, until a run fails for space. The operator then runs the backup with `--keep 1s`, and with `--keep 0s`. One backup needs under a quarter of the disk. In the control that has 64 MiB.

0.8.0 has it too.

## Cause

crates/backup/src/take.rs drops dates only in `finish`, after all that is new has been copied, and `Run::resume` begins by writing `index2.partial`. So a run needs room before it frees any. No other command drops a date, and dates share their files, so none can be deleted by hand.
