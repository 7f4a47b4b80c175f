# Series behind a star deletes every row

Found by an independent tester of the fixes.

**How it showed.** Behind `WITH days AS (SELECT * FROM generate_series(…) AS day)`, `day` is still the outer table's, so a `DELETE` takes every row.

**Cause, as the tester read it.** `name_used` in crates/sql/src/parse/series.rs names a series' column only if the very subquery that has it in its `FROM` uses the alias as a column. Behind a `*` the column stays `value`. `day` then resolves to the outer row, the plan is not refused, and so `with_series_named` is never tried.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_series_behind_a_star_deletes_every_row.py`.
