# Default makes unsigned field a decimal

Script: `tests/bugs/answers/bug_default_makes_unsigned_field_a_decimal.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it shows.** `to_hex(coalesce(word, 0))` of an unsigned field gets 400, and an `INSERT` of that value makes a float field.

**Cause.** DataFusion coerces an unsigned and a signed integer to a decimal.

**Attempts.** Casting the default to unsigned broke `sql/outer_unsigned_division`, and `to_hex` was still refused.
