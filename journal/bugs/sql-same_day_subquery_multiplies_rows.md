# A subquery that was matched by `time::date` multiplied the outer rows

Script: `tests/bugs/sql/bug_same_day_subquery_multiplies_rows.py`. Found by an independent test of SQL, before this round's fixes.

**How it showed.** Six readings with their day's average came back as 18 rows, each with a single reading as the average.

**Cause.** DataFusion turns a correlated subquery into a join, and adds the correlated columns to the grouping. It accepts a cast of a
column as such a column, and then groups by the column without the cast.

**Fix.** `mend/correlated.rs` computes the inner side of each correlated `=` as a column of its own, below any grouping or DISTINCT. It runs
after coercion, so the casts that coercion adds are covered too. Other queries are not touched.

A LATERAL subquery with DISTINCT or GROUP BY over any other correlated test is refused. It gave repeated rows, and DataFusion has no plan
for it.

**Tests.** The script, and `a_subquery_that_is_matched_by_a_cast_groups_by_the_cast` in `crates/sql/tests/sql/answers.rs`.

This fix was itself corrected: see [sql-lateral_distinct_refused](sql-lateral_distinct_refused.md).
