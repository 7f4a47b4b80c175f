# Pair in subquery takes date in utc

Found by an independent tester of 0.9.0.

**How it showed.** `(pipe, local day) IN (SELECT pipe, day …)` matches no row, and `NOT IN` excludes none, though the day alone does.

**Cause, as the tester read it.** crates/sql/src/mend/meetings.rs, `in_expr`, passes over an `InSubquery` of more than one column, so the date is cast in UTC.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_pair_in_subquery_takes_date_in_utc.py`.
