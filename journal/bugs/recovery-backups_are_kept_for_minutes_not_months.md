# Backups were kept for minutes, not months

Found by the author of an earlier fix. `tests/bugs/recovery/bug_backups_are_kept_for_minutes_not_months.py` shows it.

**How it showed.** `--keep 6m` destroyed yesterday's dated backup.

**Cause.** The period was read without the check that retention periods get.

**Fix.** It gets that check: write `min` or `months`.

**Tests.** The script, with and without `--control`.
