# Prepared change is logged as made

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a `DELETE` that a reader only prepares over Flight is in the access log as a change that succeeded.
- **Cause:** an entry became a change by its text, also when that was only described.
- **Fix:** a text makes its entry a change only if the request does not succeed. A change that is made has the line of its commit.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_prepared_change_is_logged_as_made.py`.
