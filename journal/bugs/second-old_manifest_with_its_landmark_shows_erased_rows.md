# Old manifest with its landmark shows erased rows

Found by an independent tester of 0.9.0.

**How it showed.** An old copy of a manifest is believed if its landmark is put back too, so rows that were erased with `--now` show again.

**Cause, as the tester read it.** Only the landmark under cluster/shards/ tells that a manifest has been replaced since, and it lies in the same store.

**Fix.** The entry that retires deletions notes each shard's manifest in the catalog (`PURGED`), and an older one counts as damaged. A repair or a restore that puts another manifest leaves a mark that excuses it.

**Cost.** One get for each shard at a retirement, and about 25 bytes each in the catalog, for a database's first 1,000 shards.

**Test.** `tests/bugs/second/bug_old_manifest_with_its_landmark_shows_erased_rows.py`.
