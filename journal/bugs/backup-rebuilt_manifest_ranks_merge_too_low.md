# A rebuilt manifest ranked a merge too low

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_rebuilt_manifest_ranks_merge_too_low.py` shows it.

**How it showed.** An overwritten value showed again, with no doubt raised.

**Cause.** A merge may take the rank of its first input, and a later input may still be stored for a sibling.

**Fix.** The keys do not say which came first, so the order stays a guess. It now needs consent, and the doubt is named where a segment of a later
tenure covers one of a higher rank. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
