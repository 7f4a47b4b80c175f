# Writes vanished after flushed slots were lost

Script: `tests/bugs/backup/bug_writes_vanish_after_flushed_slots_are_lost.py`. Found by an independent test of backups, before this
round's fixes.

## How it showed

The last five slots of a stream were lost after their rows had been flushed, which should cost nothing. The next five writes got
204 and never appeared.

## Cause

The seal went into the first empty slot, and the next generation used the lost numbers again. The shard's manifest said that it had
come past them, so its owner passed over the new rows.

## The family: nothing names the end of a run

| Lost | Witness now |
|---|---|
| The last slots, flushed | The manifests (this page) |
| The last slot of an idle stream | [A blank slot after it](known-last_slot_lost_unnoticed.md) |
| Slots, under their running writer | [The writer](known-bucket_put_back_under_running_node.md) |
| The catalog's last entry | [The slots](known-last_entry_lost_unnoticed.md) |
| The bucket's last minutes, with all nodes stopped | [The nodes' folders](known-old_store_disks_are_believed.md) |

## Fix

The member that seals a generation reads the manifests of the stream's shards, beside its listing, and seals no earlier than the
furthest place in them. The lost slots then lie inside the generation, where they are damage like any other. They stop the
shards that have not flushed past them and may have had rows there, until `windlass repair`.

A check at the owner, that the writer's end is not behind its own place, was rejected. Writes can be acknowledged into the reused
slots before the owner looks, and once the new generation has passed its place nothing shows.

## Cost, and what is left

One get for each shard of the stream, 64 at a time, when the writer has left the cluster or the sealer has not heard from this
generation. A takeover from a writer that has just fallen silent does not pay it. That writer was itself watching its slots until then.
A manifest that cannot be read within a second is passed over, or it would stop the whole stream.

## Tests

The script, and `the_numbers_of_lost_slots_that_were_flushed_are_not_used_again` in `crates/shard/tests/shard/streams.rs`.
