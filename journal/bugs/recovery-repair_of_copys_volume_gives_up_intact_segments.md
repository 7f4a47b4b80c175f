# The repair of a copy's volume gave up its intact segments

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_repair_of_copys_volume_gives_up_intact_segments.py` shows it.

**How it showed.** The bucket was called sound, without those rows.

**Cause.** Only the copy's own folders were searched.

**Fix.** For a borrowed volume its lender's are, with a doubt that says so. For one that the copy has bound itself, a backup names the shared
segments.

**Cost.** Without a backup, the second kind still loses them, and the repair says so.

**Tests.** The script, with and without `--control`.
