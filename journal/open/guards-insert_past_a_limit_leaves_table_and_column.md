# Insert past a limit leaves table and column

Found by an independent tester of 0.9.0.

**How it showed.** An `INSERT` that gets 400 for the limit on series or future times leaves its new table or column behind, with a type that then refuses sound lines.

**Cause, as the tester read it.** crates/statements/src/series.rs, `insert_series`, commits `EnsureTable` before the first line is written. It checks the retention period beforehand, but neither of the new limits, which only `Points::write` meets.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_insert_past_a_limit_leaves_table_and_column.py`.
