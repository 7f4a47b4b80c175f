# The key of USING was NULL in parentheses and in as-of joins

Script: `tests/bugs/sql/bug_using_key_lost_in_brackets.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Unmatched rows had no id.

**Cause.** Those joins were left to DataFusion, which takes the key from one side.

**Fix.** The search for USING enters parentheses that have no alias, and `mend/using.rs` plans as-of joins too.

**Tests.** The script.

This fix was itself corrected: see [sql-using_in_brackets_refused](sql-using_in_brackets_refused.md).
