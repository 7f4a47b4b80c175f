# Deep subqueries were refused

Script: `tests/bugs/answers/bug_deep_subqueries_are_refused.py`. Found by the second check of changed tests.

**How it showed.** 400 from about 20 levels on. 0.8.0 answered them, in twice the time for each level.

**Cause.** [An earlier fix](strain-chain_of_subqueries_holds_thread_for_good.md) refused what DataFusion's check would take long over.

**Fix.** From about 12 levels on, `general/deep.rs` runs DataFusion's rules itself, and checks each subquery once, with those inside it emptied. A chain of 250
takes under 2 s in a debug build.
