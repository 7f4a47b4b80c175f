# A failed probe makes all parameters text

Script: `tests/bugs/postgres/bug_failed_probe_makes_all_parameters_text.py`. Found by a tester of clients and SQL, by comparing with 0.8.0 and PostgreSQL 15.

**How it showed.** asyncpg refused a float for `SELECT kw > $1 … GROUP BY kw > $2`, which 0.8.0 answered. A start that is used again with an interval is refused by both releases.

**Cause.** The query that `crates/postgres/src/params/places.rs` makes to ask for the types cannot be planned, and then no parameter has one.
