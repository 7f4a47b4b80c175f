# Rehearsal compares nothing of large answer with now

Found by an independent tester of 0.9.0.

**How it showed.** If a view of over 8 MiB has a column with `now()`, a rehearsal compares none of it, not even its number of rows, and exits with 0.

**Cause, as the tester read it.** `judge_steady_columns` in src/upgrade/rehearse/judge.rs needs the kept rows, which an answer of over `KEPT_BYTES` lacks. It takes that for "one release gives other rows from run to run", an `Outcome::Varies`, which `Report::exit_code` does not count.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_rehearsal_compares_nothing_of_large_answer_with_now.py`.
