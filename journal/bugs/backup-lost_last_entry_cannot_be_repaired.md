# No repair could give up the catalog's last entry

Script: `tests/bugs/backup/bug_lost_last_entry_cannot_be_repaired.py`. Found by an independent test of the fixes to the log and the write
path. It was a regression of [the check for a lost last entry](known-last_entry_lost_unnoticed.md), and was never released.

**How it showed.** With the last entry lost and no backup of it, no node ever started, and `repair --accept-loss` exited with 1.

**Cause.** The refusal was right, since the entry's IDs would be given out again. But it came with no way on.

**Fix.** `crates/shard/src/audit/lost_end.rs`. If the log has no hole and only ends too early, a repair lists all that was written under the
lost entries, and `--accept-loss` removes it in this order:

1. The objects of databases that the catalog has never had. A new database with the same IDs would find their manifests.
2. Segments with a later stamp, whole.
3. The rows of slots with a later stamp. The slots stay, empty, so that the stream has no hole.
4. Empty entries then fill the log up to the newest that anything named, so later epochs lie above every claim.

A run that is cut short leaves the last slot or manifest as a witness until no such row is left.

**Rejected, on paper.** Filling the log alone loses nothing, but misfiles rows as before: an empty entry uses up no ID, and no record can.

**Cost.** Rows of old tables go too, if they share a slot or segment with a later stamp. The repair names them first.

**What is left.** It refuses, and says why, if the lost entries split or merged a shard or opened its stream, if a manifest is damaged too,
and at the level of 0.3.0. Only a backup helps then.

**Tests.** The script, and `bug_rows_under_lost_entries_cannot_be_given_up.py` beside it, which was written with the fix. That one loses a field,
a table and a database with flushed and unflushed rows, and then has their IDs given out again.
