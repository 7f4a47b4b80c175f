# A bound fraction was cut beside a renamed sum

Script: `tests/bugs/postgres/bug_bound_fraction_is_cut_beside_renamed_sum.py`. Found by an independent tester of the clients.

**How it showed.** With asyncpg, 0.5 became 0.

**Cause.** What has a fraction in PostgreSQL was traced in the statement's text, which missed lists of names, `s.*`, outer rows and views.

**Fix.** It is traced in the planner's tree (`mend/elsewhere.rs`), and the other tracer is gone.
