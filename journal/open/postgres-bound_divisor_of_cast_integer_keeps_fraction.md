# Bound divisor of cast integer keeps fraction

Script: `tests/bugs/postgres/bug_bound_divisor_of_cast_integer_keeps_fraction.py`. Found by an independent tester of clients.

**How it shows.** `extract(hour FROM time)::int / $1` keeps its fraction, so a report by shift has 24 groups for 3.

**Cause.** `may_have_fraction` (crates/postgres/src/params/places.rs) looks for `extract`, `sum`, `round` or `floor` anywhere in the operand, also under a cast to an integer, and the parameter is then `numeric`.
