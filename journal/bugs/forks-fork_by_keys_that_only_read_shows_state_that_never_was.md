# Fork by keys that only read shows state that never was

Found by an independent tester of 0.9.0.

**How it showed.** With keys that can only read, a fork of a busy cluster on S3 has later writes and lacks earlier ones, so it shows a state that its source never had.

**Cause.** `Run::catch_up` in crates/backup/src/take.rs sees that the streams have grown, and knows that "only a pin gives a cut of them". But when the pin is refused it falls back to the look that it has just found wanting (`.or(index)`), after printing that "a quiet moment is waited for". In later rounds it does not ask whether they have grown.

**Fix.** When the pin is refused, the look that was found wanting is dropped. Later looks wait for the cluster's next entry between the manifests and the slots, and cut the log and the slots there, as a pin's renewal does. If none comes in 2 s, the slots must not have grown.

**Cost.** Each such look takes about a second more, so a flush spoils more of them. On a cluster that trims in every second, such keys now fail where they gave a skewed state.

**Test.** `tests/bugs/forks/bug_fork_by_keys_that_only_read_shows_state_that_never_was.py`.
