# A comment that began with `/*!` was run

- **Found by** an independent tester of the clients.
- **How it showed:** a `DELETE` obeyed a condition inside one.
- **Cause:** the tokenizer opens these as MySQL does.
- **Fix:** they are blanked before it reads the text.
- **Cost:** a stored view with such a comment no longer obeys it.
- **Test:** `tests/bugs/reports/bug_comment_with_exclamation_mark_is_run.py`, and `tests/clients/postgres/test_translation.py`.
