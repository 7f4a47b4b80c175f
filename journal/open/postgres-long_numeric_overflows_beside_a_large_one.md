# Long numeric overflows beside a large one

Script: `tests/bugs/postgres/bug_long_numeric_overflows_beside_a_large_one.py`. Found by an independent tester of clients.

**How it shows.** A long fraction that is cast to a bare `NUMERIC` is refused beside a number of millions, in a comparison, choice, union or array.

**Cause.** `of_bare_numeric` (crates/sql/src/mend/places.rs) keeps all places. Only arithmetic is then widened, and `widen` (crates/sql/src/mend/decimals.rs) widens a meeting only for an integer, not for another decimal.
