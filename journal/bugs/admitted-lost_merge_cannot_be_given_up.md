# No repair gave up a lost merge

Found by a reading of the limits that the journal admitted. `tests/bugs/admitted/bug_lost_merge_cannot_be_given_up.py` shows it.

**How it showed.** The nodes started, the database could not be read, and `repair` and `verify` exited with 0.

**Cause and fix.** As for [a lost split](admitted-lost_split_cannot_be_given_up.md).

**Tests.** The script, with and without `--control`.
