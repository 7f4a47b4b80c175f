# Put off delete leaves erased rows on s3

Found by an independent tester of 0.9.0.

**How it showed.** Rows that `delete --now` has destroyed stay on S3, if the segment store failed the coordinator's delete and that node then ends.

**Cause, as the tester read it.** `Segments::delete_all` (crates/blob/src/tiers/mod.rs) returns `Ok` for deletes that it has only noted in memory. The janitor (crates/past/src/janitor/ clean.rs) then deletes the segment's marker, which is the only lasting record that it is to go.

**Fix.** The janitor keeps a segment's marker until the segment store has taken the delete.

**Cost.** The delete is sent again at each pass meanwhile.

**Test.** `tests/bugs/blobs/bug_put_off_delete_leaves_erased_rows_on_s3.py`.
