# Values bound at a stopping node were not found

- **Found by** an independent tester of the fixes.
- **How it showed:** the run got `INVALID_ARGUMENT`.
- **Cause:** nobody asks a standby's node once it has left its seat.
- **Fix:** a run that finds no values at a standby gets `UNAVAILABLE`.
- **Cost:** so does a client that has bound none.
- **Test:** `tests/bugs/standby/bug_values_bound_at_stopping_node_are_not_found.py`.
