# A pinned backup held a restored database without its rows

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_pinned_backup_has_restored_copy_without_its_rows.py` shows it.

**How it showed.** The restored cluster had the copy, finished and empty, and `verify` passed.

**Cause.** A pin did not hold back a graft's end, so manifests from before it went with a catalog from after it.

**Fix.** `relies_on_a_flush` names every kind of change. It now also holds back the end of a graft and of a loan. Holding back a lowering's
end too was undone: that waits for backups by itself, and says so in its refusal. See [the
design](../grafts-and-shared-segments.md).

**Cost.** A restore or an undelete waits for the backup's last look. After ten minutes it gets 504, and finishes by itself.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/grafts.rs`.
