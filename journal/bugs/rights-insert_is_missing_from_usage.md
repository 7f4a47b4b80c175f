# An `INSERT` was missing from the usage

Script: `tests/bugs/rights/bug_insert_is_missing_from_usage.py`. Found by an independent tester of rights.

**How it showed.** 100,000 saved rows counted as no write and no bytes.

**Cause.** Its lines went past the count in `Door::write`.

**Fix.** They are counted by the same function, as are those of `INTO`. A statement on a table without time counts as a query of its target.

**Tests.** The script.
