# A default made an unsigned field a decimal

Script: `tests/bugs/answers/bug_default_makes_unsigned_field_a_decimal.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** `to_hex(coalesce(word, 0))` got 400, and an `INSERT` of that value made a float field.

**Cause.** DataFusion coerces an unsigned and a signed integer to a decimal.

**Fix.** `to_hex` takes a decimal without places. `INSERT` follows a new column back through choices and aggregates, and makes it unsigned if all its sources
are.

**Attempts.** Casting the default to unsigned broke `sql/outer_unsigned_division`. It would also refuse `-coalesce(word, 0)`. So the value's type stays.
