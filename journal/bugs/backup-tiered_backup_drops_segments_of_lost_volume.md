# A two-tier backup left out what a lost volume listed

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_tiered_backup_drops_segments_of_lost_volume.py` shows it.

**How it showed.** It held 52 of 100 intact segments, and said that it held all the rest.

**Cause.** A volume that could not be read was passed over, so nothing in it counted as needed.

**Fix.** Such a volume is a finding, for `verify --quick` too, and all segments of its database are kept. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
