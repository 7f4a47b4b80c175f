# A final retention leaves deleted rows in the store under a rollup

- **Found by** an independent tester of the past and the feed. 0.8.0 has it too.
- **It shows** when old rows were deleted without `--now`, and `retain --now` follows. Their text stays in a segment of the past. Without the delete it is gone in seconds.
- **Cause.** `frees_before` waits until the rollup has taken over. By reading, nothing moves that on while the present has no expired row.
