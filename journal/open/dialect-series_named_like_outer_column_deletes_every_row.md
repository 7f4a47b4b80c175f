# Series named like outer column deletes every row

Found by an independent tester of 0.9.0.

**How it showed.** In a subquery, `generate_series(…) AS day` yields to the outer table's `day`, so `WHERE day = holiday.day` is always true and a `DELETE` takes all.

**Cause, as the tester read it.** crates/sql/src/parse/series.rs, `with_series_named`, is tried only after a refusal (general/mod.rs). The first plan has no inner `day`, finds the outer one, and succeeds.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_series_named_like_outer_column_deletes_every_row.py`.
