# Repair calls bucket sound without sealed slot

Script: `tests/bugs/admitted/bug_repair_calls_bucket_sound_without_sealed_slot.py`. Found by an independent tester of 0.8.0.

**How it shows.** Once a node has started, `repair --backup` calls the bucket sound without a lost slot that the backup has. The next backup then destroys that last copy.

**Cause,** model-labelled and as of 0.8.0. crates/shard/src/audit/copies.rs:106. `mend_stream_ends` looks only past the stream's present end, and gives way to a seal without a word. A seal at a key where a backup of the same history has a slot proves the loss. The rows could be listed beneath later ones, or be set aside.

**Attempts.** None yet.
