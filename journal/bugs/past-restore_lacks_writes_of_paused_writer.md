# A restore lacked the writes of a paused writer

Found by a reading of the fix for a dead one. `tests/bugs/past/bug_restore_lacks_writes_of_paused_writer.py` shows it.

**How it showed.** A copy from the middle of a pause of 4 s lacked rows that had been acknowledged before it. 0.8.0 has it too.

**Cause.** The writer asks for their cut only when it wakes.

**Attempts.** Adding those writes, as for a dead writer, would add those from after the pause too, since their slots have the same stamp.

**Fix.** A writer whose cut is late notes since when it has owed that, as it now does [in an outage](past-restore_into_a_cut_from_the_store_lacks_writes.md). A restore into that stretch gets 409 if its database has uncut rows.

**Cost.** A writer of 0.8.0 leaves no note, nor does one beyond 4,096 in an undo window.

**Tests.** The script.
