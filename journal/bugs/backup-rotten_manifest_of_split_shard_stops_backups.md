# A damaged manifest of a split shard stops every backup

Script: `tests/bugs/backup/bug_rotten_manifest_of_split_shard_stops_backups.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** One bit flipped in the sealed manifest of a shard that had long been split. Each backup then failed and asked for a
repair, which had nothing to mend. 0.5.0 copied it unread.

**Cause.** A backup checks every manifest. `verify` and `repair` look only at those that a shard's rows come from today.

**Fix.** **None yet: the bug is open.** A backup that left such a manifest out passed the script, and [lost
data](backup-backup_omits_manifest_that_merge_reads.md), so that was undone. The guess that nothing needs the manifest was wrong, and the
backup is right to object.

Left to try: have the check read the manifests of all ancestors, and let a repair take a sealed one from a backup. It must not rebuild the
heir's manifest for it.

**Tests.** The script, which is expected to fail.
