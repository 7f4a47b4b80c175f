# A final drop frees nothing on a full disk

Script: `tests/bugs/recovery/bug_final_drop_frees_nothing_on_full_disk.py`. Found by the tester of the operator's tools.

## How it showed

Once the bundled store is full, `table drop --now` never frees anything, so the documented remedy fails and every write stays refused. It lasted for all of the
100 s that it was watched, while the node logged `cannot keep a manifest's last version yet`.

The disk is 4 MiB below `--min-free`, and a table of 38 MiB is dropped with `--now`. In the control its database is.

## Cause

Before a manifest is replaced, its last version is put into the past, and a full store is to end the past instead (crates/shard/src/past/keep.rs:32). But
`is_full` looks for ": 507 " in the error's text (crates/blob/src/bucket.rs:54), and a put of up to 2 MiB goes by a write channel, whose refusal says only
"StorageFull" (crates/store/src/front/writes.rs:76). So the put is tried for ever, and no segment is unlisted.
