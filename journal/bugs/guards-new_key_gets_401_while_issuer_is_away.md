# New key gets 401 while issuer is away

- **Found by** an independent tester of 0.9.0.
- **How it showed:** while the issuer is away, a token of its new key gets 401 and not 503, if that key has no ID or the ID of the old one.
- **Cause:** a token that named no key, or a known one, counted as forged even if the fetch that it had waited for failed.
- **Fix:** a token that no known key has signed gets 401 only after a fetch that began later has succeeded.
- **Cost:** while the issuer is away, a forged token gets 503 too.
- **Tests:** `tests/bugs/guards/bug_new_key_gets_401_while_issuer_is_away.py`.
