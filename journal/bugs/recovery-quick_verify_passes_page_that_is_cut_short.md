# `verify --quick` passed a page that was cut short

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_quick_verify_passes_page_that_is_cut_short.py` shows it.

**How it showed.** The bucket was called sound.

**Cause.** An index has no sizes of pages, and any size above 0 passed.

**Fix.** Pages are always read.

**Cost.** A quick check, and a backup's check of itself, read the tables without time.

**Tests.** The script, with and without `--control`.
