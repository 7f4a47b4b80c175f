# A comment ran past a lone carriage return

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a `DELETE` lost the `WHERE` on its next line.
- **Cause:** the tokenizer, the port's lexer and the test for a change all ended a comment only at a line feed.
- **Fix:** all end it at either, on every port. The tokenizer cannot be told to, so such comments are found in a copy and blanked.
- **Cost:** such a text is tokenized twice. A stored view with such a comment now has the clause that it had lost.
- **Test:** `tests/bugs/postgres/bug_comment_runs_past_carriage_return.py`, and `tests/clients/postgres/test_translation.py`.
