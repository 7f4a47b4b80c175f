# A binary cursor was described as text

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** 825307441 was read as 1111.
- **Cause:** a `FETCH` described by its own formats, and sent by the cursor's.
- **Fix:** it has one set: its `Bind`'s, or in a simple query the cursor's.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_binary_cursor_is_described_as_text.py`, and `tests/clients/postgres/test_dialogues.py`.
