# Late delete of a standby takes the past, or a segment

- **Found by** a developer, as what [the first fix](blobs-late_delete_of_standby_destroys_the_new_primary.md) left.
- **How it showed:** a delete of the sweep's landed after the switch back, and a feed's cursor could not go on.
- **Cause:** a site that becomes a standby deletes its past, and a switch copies the last minutes of the other's under the same keys. The past cannot just stay, since no erasure would reach it.
- **Fix:** those deletes [leave a note while they may yet land](backup-late_delete_of_restore_takes_new_objects.md), and a switch is refused while one is left.
- **The segment:** a late delete of the old primary's own can take a segment that is in use again. That site may have crashed, so it has no note. The script's second case shows that nothing is lost: the primary fetches the standby's copy once it misses the segment.
- **Cost:** a switch waits up to 15 minutes after such a delete was lost. A promotion does not wait. It copies no past, so it is exposed only if a new run of slots has the very numbers of an old one.
- **Test:** `tests/bugs/blobs/bug_late_delete_of_standby_takes_the_past_or_a_segment.py`.
