# A long number in a query was rounded

Script: `tests/bugs/sql/bug_long_number_is_rounded.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `CAST(12345678901234567890123 AS DECIMAL(38))` ended in 741440.

**Cause.** The planner reads a number that fits no 64 bits as a float.

**Fix.** `parse/spellings.rs` hands it an integer of up to 38 digits as a cast of text to DECIMAL(38), and a long number under a cast to a
decimal as text. Longer integers stay floats.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.

This fix was itself corrected: see [sql-long_number_makes_floats_decimal](sql-long_number_makes_floats_decimal.md).
