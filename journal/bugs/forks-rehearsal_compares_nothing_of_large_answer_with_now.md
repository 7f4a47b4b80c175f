# Rehearsal compares nothing of large answer with now

Found by an independent tester of 0.9.0.

**How it showed.** If a view of over 8 MiB has a column with `now()`, a rehearsal compares none of it, not even its number of rows, and exits with 0.

**Cause.** `judge_steady_columns` in src/upgrade/rehearse/judge.rs needs the kept rows, which an answer of over `KEPT_BYTES` lacks. It takes that for "one release gives other rows from run to run", an `Outcome::Varies`, which `Report::exit_code` does not count.

**Fix.** A query whose answer varies is asked again with constants for `now()`, `random()` and `uuid()`, so all its columns are compared. One of which nothing could be compared gives status 2.

**Cost.** One more query for each of those. A view that varies only through another view gives 2 if it has no steady column.

**Test.** `tests/bugs/forks/bug_rehearsal_compares_nothing_of_large_answer_with_now.py`.
