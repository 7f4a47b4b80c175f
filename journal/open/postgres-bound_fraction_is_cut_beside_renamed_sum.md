# Bound fraction is cut beside renamed sum

Script: `tests/bugs/postgres/bug_bound_fraction_is_cut_beside_renamed_sum.py`. Found by an independent tester of clients.

**How it shows.** With asyncpg, a bound 0.5 becomes 0 beside a sum or an hour that comes through a list of names, `s.*`, brackets or an outer query.

**Cause.** `Fractions` (crates/postgres/src/params/fractions.rs) passes over the names after an alias, `QualifiedWildcard`, `NestedJoin`, the scopes around a subquery, and stored views. What it cannot trace counts as a true integer.
