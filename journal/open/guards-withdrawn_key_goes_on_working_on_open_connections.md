# Withdrawn key goes on working on open connections

Found by an independent tester of 0.9.0.

**How it showed.** A token whose signing key the issuer has withdrawn goes on reading and writing for as long as its PostgreSQL connection stays open.

**Cause, as the tester read it.** crates/door/src/signon.rs, `sign_on`, checks the signature once, and makes a `Permit` with only the groups and the expiry. crates/sql/src/source/permit.rs, `token_in`, which every later statement and the review of running ones go by, never asks the issuer's keys.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_withdrawn_key_goes_on_working_on_open_connections.py`.
