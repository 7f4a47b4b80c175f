# `backup --accept-loss` deleted other databases' segments

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_accept_loss_drops_unnamed_segments.py` shows it.

**How it showed.** With one damaged manifest, the backup dropped its only copy of another database's segment.

**Cause.** Any fault emptied the set of needed segments.

**Fix.** A fault makes only its own database unknown, and there everything is kept. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
