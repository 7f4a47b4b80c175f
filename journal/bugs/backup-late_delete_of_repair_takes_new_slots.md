# Late delete of repair takes new slots

- **Found by** a developer, as what [the first fix](backup-late_delete_of_repair_takes_new_rows.md) left.
- **How it showed:** a delete of `repair --accept-loss` landed after the cluster had taken writes again, and took their slots.
- **Cause:** the repair deletes the slots of generations that the lost entries began, and the next writer used the same numbers.
- **Fix:** the entries that fill the log end each such stream's generation at its last slot, and pass over the lost ones. A manifest that is left to a rebuild is overwritten by compare-and-set, and no longer deleted.
- **Cost:** one record for each lost generation.
- **Test:** `tests/bugs/backup/bug_late_delete_of_repair_takes_new_slots.py`.
