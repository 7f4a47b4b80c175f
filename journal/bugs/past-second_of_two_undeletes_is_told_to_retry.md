# The second of two undeletes was told to retry

Found by an independent tester of the past, by reading. `tests/bugs/past/bug_second_of_two_undeletes_is_told_to_retry.py` shows it.

**How it showed.** It got 503. Sent again, it took back an earlier delete.

**Cause.** It joined only an undelete that had begun before it read the past.

**Fix.** One that is refused for a rival with the same deletions waits for that.

**Tests.** The script, with and without `--control`.
