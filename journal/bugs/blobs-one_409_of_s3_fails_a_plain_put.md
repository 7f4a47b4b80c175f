# One 409 of s3 fails a plain put

Found by an independent tester of 0.9.0.

**How it showed.** S3's "409 OperationAborted, try again" is not tried again for a put without a condition, so one such answer fails a whole backup, or a statement.

**Cause, as the tester read it.** `Response::into_version` (crates/blob/src/s3/response.rs) takes every 409 for a failed condition. `settle` repeats that, but `Bucket::put` (bucket.rs) turns it into an error at once, without the 20 s of retries that any other passing answer gets.

**Fix.** A put without a condition takes that answer for a passing failure, and is sent again.

**Cost.** None.

**Test.** `tests/bugs/blobs/bug_one_409_of_s3_fails_a_plain_put.py`.
