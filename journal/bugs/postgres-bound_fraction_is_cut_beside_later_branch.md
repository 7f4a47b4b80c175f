# Bound fraction is cut beside later branch

Script: `tests/bugs/postgres/bug_bound_fraction_is_cut_beside_later_branch.py`. Found by an independent tester of clients.

**How it showed.** With asyncpg, a bound 0.5 becomes 0 beside a sum or an hour that comes from a union's later branch, `VALUES` or an array.

**Cause.** `Fractions` (crates/postgres/src/params/fractions.rs) joins the columns of branches by name and not by place, and does not look into `VALUES`, `unnest` or a subscript.

**Fix.** [The tracer on the planner's tree](postgres-bound_fraction_is_cut_beside_renamed_sum.md) goes by places, and follows arrays.
