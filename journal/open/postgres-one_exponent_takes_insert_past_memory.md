# One exponent takes insert past memory

Script: `tests/bugs/postgres/bug_one_exponent_takes_insert_past_memory.py`. Found by an independent tester of clients.

**How it shows.** A large `INSERT … VALUES` of plain rows is refused for memory if one of its numbers is written like `1e-05`, as Python prints a small float.

**Cause.** `read_apart` (crates/statements/src/values.rs) wraps every cell of a column in `saved_as(…)` if one is no plain literal, and `digits_of` takes no exponent. The planner's copies of those calls pass the query's memory.
