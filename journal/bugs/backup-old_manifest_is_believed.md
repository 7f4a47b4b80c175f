# An older copy of a manifest is believed

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_old_manifest_is_believed.py` shows it. **It is open.**

**How it shows.** An operator puts an older copy of a manifest back by hand. `verify` calls the bucket sound, queries leave out the newer rows, and a
sweep deletes their segments.

**Cause.** Nothing outside a manifest says how far its shard has flushed. An idle shard's place is rightly below the stream's floor, and an unlisted
segment is rightly left by a crash during a flush.

**What was considered, and not built.**

- Calling a manifest old if its folder has a newer segment and the stream has no rows for the shard. That passes the script, and misses every shard
  that still takes writes. It may also stop a sound shard, where a fenced owner has left a segment.
- Never sweeping such segments. Erased rows would then stay in the bucket, and queries would be as wrong.

**What it needs.** A note, committed with each rise of a floor, of each shard's last trimmed slot with rows. A claim and `verify` would want the manifest
to be past that, and a rebuilt manifest must be exempt. The same note would tell a repair for certain whether a backup's manifest is current.

Meanwhile `repair --backup` takes a manifest from a backup safely, so there is no need to copy one by hand.
