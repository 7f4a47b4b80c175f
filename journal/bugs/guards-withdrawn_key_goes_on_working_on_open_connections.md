# Withdrawn key goes on working on open connections

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a token whose signing key the issuer has withdrawn goes on reading and writing for as long as its PostgreSQL connection stays open.
- **Cause:** a permit had a token's groups and its expiry, but not its key.
- **Fix:** each key has a flag, which the first fetched set that lacks the key raises. A permit shares it, so every later statement, frame of a load and review of a running query fails with 401.
- **Cost:** one load of an atomic for each check of such a permit.
- **Tests:** `tests/bugs/guards/bug_withdrawn_key_goes_on_working_on_open_connections.py`, and `a_key_is_withdrawn_by_the_first_set_that_lacks_it`.
