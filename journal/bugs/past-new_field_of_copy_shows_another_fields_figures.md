# A new field of a copy showed another field's figures

Found by an independent tester of the past. `tests/bugs/past/bug_new_field_of_copy_shows_another_fields_figures.py` shows it.

**How it showed.** A copy's first `temp` had the source's later `salary`.

**Cause.** [An earlier fix](past-restore_lacks_bucket_that_final_delete_cut.md) copied all columns of the source's bucket, and the copy gives the later IDs out again.

**Fix.** Later fields are left out. If there is a later tag, so is the bucket.

**Tests.** The script, with and without `--control`.
