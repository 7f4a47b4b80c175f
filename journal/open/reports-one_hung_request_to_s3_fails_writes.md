# One request that S3 leaves unanswered gives 503 to writes with new columns for ten seconds, or holds a query up for as long

Script: `tests/bugs/reports/bug_one_hung_request_to_s3_fails_writes.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. crates/blob/src/s3/endpoints.rs:300 watches for silence only among several endpoints, so S3 gets all of `STALL_TIMEOUT` (line 44). crates/log/src/coordinator.rs:328 and the reads of segments have nothing like crates/stream/src/hedge.rs.

No fix has been tried.
