# A final retention left deleted rows in the store under a rollup

Found by an independent tester of the past and the feed. `tests/bugs/past/bug_final_retention_spares_deleted_rows_under_rollup.py` shows it.

**How it showed.** Old rows were deleted without `--now`, and `retain --now` followed. They stayed in a segment of the past. 0.8.0 has it too.

**Cause.** The scrub waits for the rollup's seal, and no time was closed while the present had no expired row.

**Fix.** A final retention that awaits its rollups has the time closed too.

**Cost.** One purge of the database's shards.

**Tests.** The script.
