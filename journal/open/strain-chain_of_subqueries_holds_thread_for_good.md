# Chain of subqueries holds thread for good

Script: `tests/bugs/strain/bug_chain_of_subqueries_holds_thread_for_good.py`. Found by an independent tester of 0.8.0.

**How it shows.** A chain of `WITH` queries that each test `IN (SELECT ...)` of the one before keeps a thread long past the time limit, so a few stop a node's SQL.

**Cause,** model-labelled and as of 0.8.0. DataFusion's `check_invariants`, which `coerce` (crates/sql/src/mend/mod.rs:123) reaches, walks each subquery twice for each one around it, by the thread's stack. It allocates nothing and asks nobody, so neither the quota nor the time limit ends it. No guard bounds how deep subqueries nest once `WITH` queries and views are written out: crates/sql/src/parse/survey.rs only counts references.

**Attempts.** None yet.
