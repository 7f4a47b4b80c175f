# A default in quotes made a column text

Script: `tests/bugs/sql/bug_quoted_default_makes_text.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `max(ifnull(kw, '0'))` of 9 and 10 was 9, and so in CASE and UNION.

**Cause.** DataFusion unifies a number and text as text.

**Fix.** `mend/defaults.rs` reads a quoted number as a number before coercion, if every other source is a number or NULL. Text that is no
number still makes text.

A test expected `ifnull(u, '0') / 4` to work too. It is still refused, as before: the planner types the division before any rule of ours
runs.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs` and the DuckDB comparison.

This fix was itself corrected: see [sql-quoted_label_loses_its_zeros](sql-quoted_label_loses_its_zeros.md).
