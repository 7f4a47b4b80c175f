# A chain of subqueries held a thread for good

Script: `tests/bugs/strain/bug_chain_of_subqueries_holds_thread_for_good.py`. Found by an independent tester of nodes under strain.

**How it showed.** Two queries of 2 KB stopped a node's SQL.

**Cause.** DataFusion checks a subquery twice for each one around it, and cannot be stopped.

**Fix.** That work is counted first, with `WITH` queries and views written out. A deep query at first got 400, and is now [planned without that check](answers-deep_subqueries_are_refused.md).

**Tests.** The script.
