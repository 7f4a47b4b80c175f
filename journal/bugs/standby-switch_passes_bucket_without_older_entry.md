# A switch passed a bucket without an older entry

- **Found by** an independent tester of the standby.
- **How it showed:** the new primary could not be backed up.
- **Cause:** only the entries after the checkpoint were looked for.
- **Fix:** all are, and each is checked by the hash in the next. One that the primary lacks too stops no switch.
- **Cost:** a lookup in the listing for each entry at each sweep.
- **Test:** `tests/bugs/standby/bug_switch_passes_bucket_without_older_entry.py`.
