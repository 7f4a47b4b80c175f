# A prepared statement outlived its later values

- **Found by** a tester of rights, by reading.
- **How it showed:** other bindings pushed the later values out, and the earlier ones ran.
- **Cause:** nothing noted what a node had forgotten.
- **Fix:** [it tells the age](../prepared-values.md), and forgets first what the token with most holds.
- **Cost:** at most 4,096 times on a node.
- **Test:** `tests/bugs/known/bug_prepared_statement_outlives_its_later_values.py`.
