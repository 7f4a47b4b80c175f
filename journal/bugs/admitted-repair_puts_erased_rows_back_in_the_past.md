# A repair put erased rows back in the past

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_repair_puts_erased_rows_back_in_the_past.py` shows it.

**How it showed.** After `repair --backup`, a row that was deleted with `--now` was in the bucket again.

**Cause.** The scrub counted a segment that it could not read as judged.

**Fix.** It keeps a list of those, and looks for 16 of them every 5 s. One that is back, or has changed, is scrubbed. A call from the repair would have missed a segment that is put back by hand.

**Cost.** The rows are in the bucket for those seconds.

**Tests.** The script, with and without `--control`.
