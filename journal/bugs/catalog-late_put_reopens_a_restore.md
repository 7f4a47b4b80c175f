# A late put reopened a restore

Found by an independent test of the catalog, before this round's fixes. `tests/bugs/catalog/bug_late_put_reopens_a_restore.py` shows it.

**How it showed.** The node exited, and the restore that it asked for destroyed a newer row.

**Cause.** The marker was taken as proof that the bucket had never been served.

**Fix.** See [the same bug, found again](backup-late_marker_reopens_finished_restore.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
