# An undelete showed the dummy rows of a restored table

Found by an independent tester of backups, by reading. `tests/bugs/recovery/bug_undelete_shows_dummy_rows_of_restored_wide_table.py` shows it.

**How it showed.** A copy of one row had two.

**Cause.** `restore --db` declares a very wide table's last columns by rows, and its deletion of those could be undone.

**Fix.** That deletion is final, and takes only their one nanosecond.

**Tests.** The script, with and without `--control`.
