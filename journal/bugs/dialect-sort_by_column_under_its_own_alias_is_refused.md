# Sort by column under its own alias is refused

Found by an independent tester of 0.9.0.

**How it showed.** `SELECT round(kw) AS kw … ORDER BY m.kw` gets 400 with "Schema contains qualified field name", also as the last reading by `LATERAL`.

**Cause.** The planner adds the sort's column to the results, where it cannot stand beside an alias of its name.

**Fix.** A sort key that has such a namesake is computed as a result of its own, which a query around it leaves out (`parse/sorting/hidden.rs`). With `DISTINCT ON` it is still refused.

**Cost.** Such a query is planned with every column of its tables.

**Test.** `tests/bugs/dialect/bug_sort_by_column_under_its_own_alias_is_refused.py`. `tests/clients/test_meanings.py` has its siblings.
