# Previous release takes second loss for a fork

Found by an independent tester of 0.9.0.

**How it showed.** After a second accepted loss, store processes of 0.8.1 that ran throughout say `different histories`, and the store does not come back.

**Cause, as the tester read it.** `Seating::put` (crates/store/src/seating.rs) sends `earlier_starts` as entries of `moved`. 0.8.1's `forks_from` compares all of `moved` for `would_unseat`, and a new era with no further change always counts as `has_fewer_changes`. So the entry that a second loss adds looks like a fork.

**Attempts.** Two were thought through, and neither was built. Leaving the extra entry out of the roster that 0.8.1 gets would blind it to true forks. Carrying it in `leaving` would have 0.8.1 act on it, and 0.9.0 reads it from `moved`.

**Test.** `tests/bugs/blobs/bug_previous_release_takes_second_loss_for_a_fork.py`.
