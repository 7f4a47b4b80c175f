# Withdrawn key stays if the issuer has no readable one

Found by an independent tester of 0.9.0.

**How it showed.** A withdrawn signing key goes on working if all that the issuer still publishes is a key for encryption, or one of a kind that Windlass does not read.

**Cause, as the tester read it.** crates/signon/src/keys.rs, `Keys::new`, fails for a set that has keys but none that it can use. crates/signon/src/lib.rs, `follow`, takes that for an issuer that is away, and keeps the old keys for as long as it lasts.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_withdrawn_key_stays_if_the_issuer_has_no_readable_one.py`.
