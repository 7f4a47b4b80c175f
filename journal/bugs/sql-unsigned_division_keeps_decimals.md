# `/` of an unsigned and a signed integer kept four decimals

Script: `tests/bugs/sql/bug_unsigned_division_keeps_decimals.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `GROUP BY counter / 10` and `(row_number() - 1) / 4` grouped nothing.

**Cause.** Coercion takes UInt64 with Int64 to a decimal, and a quotient of decimals gains four places. The rule for the difference of two
unsigned values ran after a first coercion, which had already cast its result.

**Fix.** `mend/unsigned.rs` treats a decimal without places as an integer unless the query asked for it, which it finds by following the
value down to a cast. That must happen before coercion, while every cast is the user's. So the second coercion is gone, and `mend/retype.rs`
keeps the two kinds of noted type true that would be stale by then: those of unions and of outer references.

Three simpler designs were rejected on paper. Making mixed arithmetic Int64 would refuse `u + 1` above 2^63, which works. Treating every
decimal without places as an integer would cut `CAST(n AS DECIMAL(38)) / 3`. A marker type does not survive `sum` or `coalesce`.

The cost is that answers change: `sum(u) / count(*)` is 13 where it was 13.5. A value that passes through `unnest`, or is an outer
reference, still counts as a decimal.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs` and the DuckDB comparison.

This fix was itself corrected: see [sql-decimal_of_selector_loses_places](sql-decimal_of_selector_loses_places.md).
