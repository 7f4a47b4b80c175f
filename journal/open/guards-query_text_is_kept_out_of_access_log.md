# Query text is kept out of access log

Found by an independent tester of 0.9.0.

**How it showed.** A reader keeps what a query asks for out of the access log, with `PASSWORD '` in a comment or with padding.

**Cause, as the tester read it.** crates/door/src/access_log/entry.rs. `SECRETS` takes the 128 characters after `PASSWORD '` for a secret, also inside a comment. `Entry::text` keeps only the first 2,000 bytes, less their last word.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_query_text_is_kept_out_of_access_log.py`.
