# One query on PostgreSQL's port aborted the node

- **Found by** an independent tester of overload.
- **How it showed:** a sum of 120,000 terms between two `q'[']'` overflowed the stack.
- **Cause:** the port bounded depth by its own lexer, which took the sum for a string, and then ran the parser.
- **Fix:** the port parses no client's text. The engine does, after its check of the parser's own tokens. What macros add is bounded as it is written out.
- **Cost:** none.
- **Test:** `tests/bugs/strain/bug_quote_hides_depth_from_postgres_port.py`, and `tests/clients/postgres/test_translation.py`.
