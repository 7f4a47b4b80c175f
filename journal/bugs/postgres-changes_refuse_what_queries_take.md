# Changes refused words that queries take

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** SQLAlchemy's `ESCAPE '/'` worked in a `SELECT`, and not in a `DELETE`.
- **Cause:** a change went to the engine untranslated.
- **Fix:** it carries the same dialect as a query.
- **Cost:** a change now sees the port's `information_schema`, whose schema is `public` and not `iox`. A view is kept as its text, so it still takes only the engine's words.
- **Test:** `tests/bugs/postgres/bug_changes_refuse_what_queries_take.py`, and `tests/clients/postgres/test_translation.py`.
