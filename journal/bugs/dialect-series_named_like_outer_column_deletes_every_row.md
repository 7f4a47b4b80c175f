# Series named like outer column deletes every row

Found by an independent tester of 0.9.0.

**How it showed.** In a subquery, `generate_series(…) AS day` yields to the outer table's `day`, so `WHERE day = holiday.day` is always true and a `DELETE` takes all.

**Cause.** A series' alias named its column only after a refusal, and an outer column of that name meant that there was none.

**Fix.** In a subquery, the alias of `generate_series`, `range` or `unnest` names the column wherever it is used as one. If the subquery also has a bare `value`, and both readings can be planned, it gets 400. The alias now works in views too.

**Attempts.** Giving the column both names would make `value = day`, which is right today, always true.

**Cost.** A subquery that used the alias for a column of another of its tables gets 400 as ambiguous, as in PostgreSQL.

**Test.** `tests/bugs/dialect/bug_series_named_like_outer_column_deletes_every_row.py`.
