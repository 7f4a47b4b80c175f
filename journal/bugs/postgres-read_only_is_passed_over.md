# `READ ONLY` was accepted and passed over

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a `DELETE` ran after a second `BEGIN READ ONLY`, after `SET TRANSACTION READ ONLY` in its message, and after `RESET ALL`.
- **Cause:** only a block was a transaction, and its mode was a setting like any other.
- **Fix:** the statements up to a `ReadyForQuery` are a transaction. The mode belongs to it, survives resets, and cannot be lifted after a query.
- **Cost:** `DISCARD ALL` in a block is refused, and a failed message undoes its `SET`s, both as in PostgreSQL.
- **Test:** `tests/bugs/postgres/bug_read_only_is_passed_over.py`, and `tests/clients/postgres/test_dialogues.py`, whose random dialogues go to a real PostgreSQL too.
