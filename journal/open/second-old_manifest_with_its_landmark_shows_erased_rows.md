# Old manifest with its landmark shows erased rows

Found by an independent tester of 0.9.0.

**How it showed.** An old copy of a manifest is believed if its landmark is put back too, so rows that were erased with `--now` show again.

**Cause, as the tester read it.** Only the landmark under cluster/shards/ tells that a manifest has been replaced since, and it lies in the same store.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_old_manifest_with_its_landmark_shows_erased_rows.py`.
