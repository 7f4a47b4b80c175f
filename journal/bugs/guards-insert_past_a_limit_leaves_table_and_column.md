# Insert past a limit leaves table and column

- **Found by** an independent tester of 0.9.0.
- **How it showed:** an `INSERT` that gets 400 for the limit on series or future times leaves its new table or column behind, with a type that then refuses sound lines.
- **Cause:** the statement committed its columns first, and only its writes met those limits.
- **Fix:** before any commit, its latest time is held against the limit on future times, and its distinct series against the room that the keeper has. If another request takes that room meanwhile, a statement that has made columns gets 503.
- **Cost:** in a database with a limit on series, 8 to 16 bytes for each series of the statement, and one more call. Only the first million are checked beforehand.
- **Tests:** `tests/bugs/guards/bug_insert_past_a_limit_leaves_table_and_column.py`.
