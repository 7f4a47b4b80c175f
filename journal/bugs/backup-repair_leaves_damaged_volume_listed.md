# A repair left a damaged volume listed

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_leaves_damaged_volume_listed.py` shows it.

**How it showed.** It said "given up" and "the bucket is sound", and changed nothing.

**Cause.** A volume whose listing can be read was looked through, so no manifest seemed to hold it.

**Fix.** Its holders are found by a walk, and list its segments in its place. That loses nothing, and needs no consent. See [the
design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
