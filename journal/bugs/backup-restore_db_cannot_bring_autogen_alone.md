# A database could not be restored while one of its policies existed

Script: `tests/bugs/backup/bug_restore_db_cannot_bring_autogen_alone.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** `plant` was dropped, and a device went on writing to `plant/week`. No form of `restore --db` brought `plant` back under
its name. 0.5.0 did.

**Cause.** `--db plant` now brings the policies too, so it needs all their names free, and `plant/autogen` was looked up as a database of
its own.

**Fix.** `--db plant/autogen` restores the database without its policies, unless the backup has a database of that very name. The refusal
names it. A script that used `--db plant` for this must add `/autogen`.

**Tests.** The script, with and without `--control`.
