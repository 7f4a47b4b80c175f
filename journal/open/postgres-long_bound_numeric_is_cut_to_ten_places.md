# Long bound numeric is cut to ten places

Script: `tests/bugs/postgres/bug_long_bound_numeric_is_cut_to_ten_places.py`. Found by an independent tester of clients.

**How it shows.** Over asyncpg, `price * $1::numeric` rounds a bound float to ten places first, so 1.2345678e-6 counts as 1.2346e-6.

**Cause.** Not traced. The cast alone keeps the places (`of_bare_numeric` in crates/sql/src/mend/places.rs), and loses them only beside another decimal. That product may be refused, and planned again with another reading of the parameter (crates/sql/src/parse/readings.rs).
