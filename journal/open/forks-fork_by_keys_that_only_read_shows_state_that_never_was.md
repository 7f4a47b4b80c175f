# Fork by keys that only read shows state that never was

Found by an independent tester of 0.9.0.

**How it showed.** With keys that can only read, a fork of a busy cluster on S3 has later writes and lacks earlier ones, so it shows a state that its source never had.

**Cause, as the tester read it.** `Run::catch_up` in crates/backup/src/take.rs sees that the streams have grown, and knows that "only a pin gives a cut of them". But when the pin is refused it falls back to the look that it has just found wanting (`.or(index)`), after printing that "a quiet moment is waited for". In later rounds it does not ask whether they have grown.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_fork_by_keys_that_only_read_shows_state_that_never_was.py`.
