# A taken key had the SQLSTATE of a missing table

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** `except UniqueViolation` never fired.
- **Cause:** any message with `table '` or `column '` in it got the code for a missing one.
- **Fix:** each code needs the whole form of its message, and all others get 42000. The codes still go by wording, since the engine's errors have no kinds.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_taken_key_is_reported_as_missing_table.py`.
