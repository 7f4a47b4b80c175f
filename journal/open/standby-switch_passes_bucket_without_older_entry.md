# A switch passes a bucket that lacks an older entry

Script: `tests/bugs/standby/bug_switch_passes_bucket_without_older_entry.py`. Found by the tester of sites and rolls.

## How it showed

A standby never fetches again a lost entry from before its checkpoint. A switch takes its bucket for whole, and the new primary cannot be backed up.

Tokens are made until the standby has a checkpoint. Its store loses entry 50, which the primary has. A sweep and a switch follow. The control loses nothing.

## Cause

`restock_catalog` (crates/standby/src/mirror/stock.rs:111) looks only for the entries after the checkpoint, but `backup` and `verify` need all.
