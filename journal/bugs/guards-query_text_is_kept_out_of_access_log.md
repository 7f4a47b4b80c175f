# Query text is kept out of access log

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a reader keeps what a query asks for out of the access log, with `PASSWORD '` in a comment or with padding.
- **Cause:** a pattern took what followed `PASSWORD '` in a comment for a secret, and a text was cut to 2,000 bytes.
- **Fix:** a query's whole text is logged, and [passwords are found by the tokenizer](guards-passwords_in_other_spellings_reach_access_log.md).
- **Cost:** a line can have a megabyte.
- **Tests:** `tests/bugs/guards/bug_query_text_is_kept_out_of_access_log.py`.
