# Withdrawn key stays if the issuer has no readable one

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a withdrawn signing key goes on working if all that the issuer still publishes is a key for encryption, or one of a kind that Windlass does not read.
- **Cause:** a set without a usable key counted as a failed fetch, which keeps the old keys.
- **Fix:** any set that was fetched replaces the old one. The node warns if it can use none of it.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_withdrawn_key_stays_if_the_issuer_has_no_readable_one.py`, and `a_key_is_withdrawn_by_the_first_set_that_lacks_it`.
