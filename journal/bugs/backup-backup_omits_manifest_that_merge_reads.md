# A backup left out a manifest that a later merge reads

Script: `tests/bugs/backup/bug_backup_omits_manifest_that_merge_reads.py`. Found by an independent test of the second fixes to backups, during this round.

**How it showed.** A backup could not read the manifest of a long-split shard, left it out and exited with 0. The restored cluster merged
its shards, and every query then failed. It was never released.

**Cause.** An [attempted fix](backup-rotten_manifest_of_split_shard_stops_backups.md) took an ancestor's manifest for unneeded once its
heirs had their own. But the first claim of a merged shard reads its ancestors down to the oldest parent.

**Fix.** The attempt was undone. A manifest that cannot be copied fails the backup again.

**Tests.** The script.
