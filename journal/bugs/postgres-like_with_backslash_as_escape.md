# `LIKE … ESCAPE '\'` took its escape for a plain backslash

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** `WT\_%` missed `WT_1`.
- **Cause:** the pattern's backslashes were doubled whatever the escape.
- **Fix:** such a pattern is left as it is. A doubled `%` or `_` that is the escape is no wildcard either.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_like_with_backslash_as_escape.py`, and `tests/clients/postgres/test_translation.py`, against a real PostgreSQL.
