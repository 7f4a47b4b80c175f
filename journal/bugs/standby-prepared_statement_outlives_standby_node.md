# A prepared statement outlived a standby's node

- **Found by** reading, after the fixes beside it.
- **How it showed:** earlier values ran after a pause, a restart, or a binding during a stop.
- **Cause:** the guards went by the primary's members.
- **Fix:** they go by [the site's own nodes](../prepared-values.md).
- **Cost:** none besides.
- **Test:** `tests/bugs/standby/bug_prepared_statement_outlives_standby_node.py`.
