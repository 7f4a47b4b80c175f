# A repair took an undone delete for done

- **Found by** an independent tester of recovery.
- **It showed** as 60 rows given up that the backup had.
- **Cause.** Repair gathered every delete of the log, and knew no undeletes.
- **Fix.** It leaves out those that a graft has taken back. Older releases still do not.
- **Test.** `recovery/repair_takes_undone_delete_for_done`.
