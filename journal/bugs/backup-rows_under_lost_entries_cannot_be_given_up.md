# Rows under lost entries kept every node from starting

Script: `tests/bugs/backup/bug_rows_under_lost_entries_cannot_be_given_up.py`. Written with the fix for the lost last entry, by its author.

**How it showed.** Entries that made a field, a table and a database were lost, with rows under them. The repair exited with 1, and no node
started.

**Cause.** That of [the lost last entry](backup-lost_last_entry_cannot_be_repaired.md): the refusal came with no way on.

**Fix.** The same, at the same cost. This case shows that the IDs which are given again bring none of the old rows with them.

**Tests.** The script, with and without `--control`.
