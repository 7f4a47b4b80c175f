# A standby never got past a lost entry

- **Found by** reading, after the fixes beside it.
- **How it showed:** it stalled with no `problem`, or its nodes exited at their start.
- **Cause:** lost entries were fetched only by a node that had read the cut.
- **Fix:** also before the log is opened and when a read of it fails: from memory, from where they waited, or from the primary.
- **Cost:** a listing at each start.
- **Test:** `tests/bugs/standby/bug_standby_cannot_start_on_lost_entry.py`.
