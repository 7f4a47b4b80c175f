# A damaged manifest that nothing needs stopped every backup

Script: `tests/bugs/backup/bug_rotten_manifest_of_split_shard_stops_backups.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** One bit flipped in the sealed manifest of a shard that had long been split. Each backup then failed and asked for a
repair, which had nothing to mend. 0.5.0 copied it unread.

**Cause.** Only of a segment or a WAL object that could not be copied did the backup ask whether a cluster would need it.

**Fix.** It asks that of manifests too. One is needed if it is a present shard's, or an ancestor's of a shard that has none of its own yet.
The others are left out when they are damaged.

**Tests.** The script, with and without `--control`.

An entry that is damaged under its own key although it is also packed may stop a backup in the same way. That was not tried.
