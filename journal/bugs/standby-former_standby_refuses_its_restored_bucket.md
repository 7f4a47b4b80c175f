# A former standby refuses its restored bucket

Script: `tests/bugs/standby/bug_former_standby_refuses_its_restored_bucket.py`. Found by the tester of the operator's tools.

## How it showed

The nodes of a primary that began as a standby exit on a bucket that `restore` has filled, for the `--standby-of` that they were told to keep. It was found by
reading.

After a switch, the new primary is stopped, backed up, restored into an empty bucket and started as it was. The control takes the setting away.

## Cause

A backup leaves out `site/head` (crates/backup/src/lib.rs:173). Without a head, `stand_by` (crates/standby/src/site.rs:107) goes on to found a standby, and
`found` (site.rs:199) refuses a bucket that has a catalog, even one with a restore's note.

## Fix

A bucket that has a restore's note and nothing under `site/` is a primary's.

## Tests

The script.
