# A half-closed write with an issuer's token is refused

**How it showed.** A client that closes its sending side over 0.1 s after its request gets 503 for a new point, if its token is an issuer's. With another token, and in 0.9.0, the point is saved.

**Cause.** `refuse_abandoned` in crates/stream/src/writer/late.rs contests every batch of an issuer's token. The receiver answers by `Presence::waits`, which is false for a client in doubt, though only the token was in question.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_half_closed_write_with_issuers_token_is_refused.py`.
