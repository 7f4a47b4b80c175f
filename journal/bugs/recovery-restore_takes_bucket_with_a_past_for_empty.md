# A restore took a bucket with a past for empty

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_restore_takes_bucket_with_a_past_for_empty.py` shows it.

**How it showed.** The old markers condemned the restored manifests and segments.

**Cause.** One list said both what a backup skips and what a restore overlooks.

**Fix.** They are two, and `past/` and `site/` count in both tiers.

**Cost.** None.

**Tests.** The script, with and without `--control`.
