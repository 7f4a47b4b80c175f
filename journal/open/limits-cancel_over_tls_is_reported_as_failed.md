# Cancel over TLS is reported as failed

Found by an independent tester of the fixes.

**How it showed.** Over TLS, a cancel by libpq 17 or later ends its query but is reported as failed: "SSL error: unexpected eof while reading".

**Cause, as the tester read it.** the node drops the connection of a request to cancel (crates/postgres/src/startup.rs) without TLS's close_notify, and libpq waits for a clean end as the sign that the request was taken.

**Attempts.** None yet.

**Test.** `tests/bugs/limits/bug_cancel_over_tls_is_reported_as_failed.py`.
