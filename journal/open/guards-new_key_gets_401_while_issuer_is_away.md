# New key gets 401 while issuer is away

Found by an independent tester of 0.9.0.

**How it showed.** While the issuer is away, a token of its new key gets 401 and not 503, if that key has no ID or the ID of the old one.

**Cause, as the tester read it.** crates/signon/src/lib.rs, `Issuer::check`, gives `IssuerIsAway` only for `Mismatch::NoKey`. In these cases the old key is tried, which gives `Mismatch::Signature`, though that too makes it wait for a fetch.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_new_key_gets_401_while_issuer_is_away.py`.
