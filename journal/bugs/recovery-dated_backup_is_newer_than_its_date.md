# A dated backup was newer than its date

Found by an independent tester of backups, by reading. `tests/bugs/recovery/bug_dated_backup_is_newer_than_its_date.py` shows it.

**How it showed.** Ten backups left three dates.

**Cause.** The date was rounded down to a second.

**Fix.** It is rounded up, and the command waits until then.

**Cost.** Up to a second for each dated backup.

**Tests.** The script, with and without `--control`.
