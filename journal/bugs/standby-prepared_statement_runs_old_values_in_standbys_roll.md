# A prepared statement ran old values in a standby's roll

- **Found by** an independent tester of the fixes.
- **How it showed:** a node of 0.8.0 took the later ones and stopped.
- **Cause:** that release neither counts a lost seat nor spends its statements.
- **Fix:** while it runs, a binding notes all nodes, and any that goes counts as lost.
- **Cost:** a run can be refused once at each stop of that roll.
- **Test:** `tests/bugs/standby/bug_prepared_statement_runs_old_values_in_standbys_roll.py`.
