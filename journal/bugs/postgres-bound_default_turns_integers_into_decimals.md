# A bound default turned integers into decimals

Script: `tests/bugs/postgres/bug_bound_default_turns_integers_into_decimals.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** `coalesce(word, $1) / 2` was 3.5. 0.8.0 was right.

**Cause.** An untyped whole number beside what the port calls `numeric` was a decimal.

**Fix.** Where it only meets integers it stays text, as in 0.8.0. Making the default unsigned in the engine would mend a literal 0 too, but broke quotients in subqueries.

**Tests.** The script.
