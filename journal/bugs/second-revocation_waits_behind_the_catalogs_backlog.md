# Revocation waits behind the catalogs backlog

Found by an independent tester of 0.9.0.

**How it showed.** A standby that was away takes a token for a minute after its revocation, since it first reads all of the catalog's log that it has missed.

**Cause, as the tester read it.** `look` in crates/standby/src/mirror/ahead.rs finds withdrawals only by fetching and applying every entry after its cut, 8 MiB at a time, beside the round that fetches the same. A new leader begins at the cut again.

**Fix.** The primary picks out the records that tell of withdrawals, and sends only those. That alone changed nothing: the answer waited on one connection behind the megabytes of entries in an offer, and so did the pings, for which the call was given up and made again. An offer now has 64 KiB of entries, and the rest come on the connection for objects.

**Cost.** Two new messages, from the level of 0.9.1 on. The primary still reads the backlog from its own store.

**Test.** `tests/bugs/second/bug_revocation_waits_behind_the_catalogs_backlog.py`.
