# A feed of a database refused a bitwise condition

Found by an independent tester of the core. `tests/bugs/past/bug_feed_of_database_refuses_bitwise_condition.py` shows it.

**How it showed.** Without `table`, `(status & mask) <> 0` got 400.

**Cause.** Columns that a table lacks were NULLs of no type, for which `&` has none either.

**Fix.** If a condition cannot be planned so, each of its clauses is tried with some of those as integers.

**Cost.** Up to 33 more plans for each clause of such a condition, once.

**Tests.** The script.
