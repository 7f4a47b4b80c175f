# A restore lacks a bucket that a final delete has cut

Script: `tests/bugs/past/bug_restore_lacks_bucket_that_final_delete_cut.py`. Found by an independent tester of the past.

After `delete --now` of one row and `retain --now`, the rollup of the source counted four rows, and that of the copy none. 0.8.0 has it too.

Cause: The delete voids the figures of the cut, and the scrub has freed the raw rows (crates/catalog/src/past/expiry.rs, `frees_before`).
