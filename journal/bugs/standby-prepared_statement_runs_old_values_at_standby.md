# A prepared statement ran old values at a standby

- **Found by** an independent tester of 0.8.0.
- **How it showed:** the node with the later values stopped, and the earlier ones ran.
- **Cause:** the guards went by the primary's members.
- **Fix:** they go by [the site's own nodes](../prepared-values.md).
- **Cost:** a stopping node asks the others at each binding.
- **Test:** `tests/bugs/standby/bug_prepared_statement_runs_old_values_at_standby.py`.
