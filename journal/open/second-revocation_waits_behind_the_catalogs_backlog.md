# Revocation waits behind the catalogs backlog

Found by an independent tester of 0.9.0.

**How it showed.** A standby that was away takes a token for a minute after its revocation, since it first reads all of the catalog's log that it has missed.

**Cause, as the tester read it.** `look` in crates/standby/src/mirror/ahead.rs finds withdrawals only by fetching and applying every entry after its cut, 8 MiB at a time, beside the round that fetches the same. A new leader begins at the cut again.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_revocation_waits_behind_the_catalogs_backlog.py`.
