# Sort by column under its own alias is refused

Found by an independent tester of 0.9.0.

**How it showed.** `SELECT round(kw) AS kw … ORDER BY m.kw` gets 400 with "Schema contains qualified field name", also as the last reading by `LATERAL`.

**Cause, as the tester read it.** a guess. DataFusion adds the sort's column to the projection, where `f.time` and a bare `time` cannot stand together.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_sort_by_column_under_its_own_alias_is_refused.py`.
