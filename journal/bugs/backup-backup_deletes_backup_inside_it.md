# A backup deleted another that lay inside it

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_deletes_backup_inside_it.py` shows it.

**How it showed.** A backup in another's `incoming` folder was deleted by the outer one's next run.

**Cause.** Nothing looked at what a place lies in.

**Fix.** A place under the `objects` or `incoming` of a folder or prefix that has an index is refused. Links are followed first.

**Cost.** None.

**Tests.** The script, with and without `--control`.
