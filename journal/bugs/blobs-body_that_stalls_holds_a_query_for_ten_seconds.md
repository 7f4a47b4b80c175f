# Body that stalls holds a query for ten seconds

Found by an independent tester of 0.9.0.

**How it showed.** One get from S3 whose body stops halfway holds a query for ten seconds, while the store answers everything else at once.

**Cause, as the tester read it.** `Sender::begin` (crates/blob/src/s3/request.rs) sends a copy only until the head has come. The body has nothing but `STALL_TIMEOUT`.

**Fix.** A get is sent again once its body has stood still for 2 s, within a budget like that of the other copies.

**Cost.** A second get for each such stall. The bundled store is not asked twice.

**Test.** `tests/bugs/blobs/bug_body_that_stalls_holds_a_query_for_ten_seconds.py`.
