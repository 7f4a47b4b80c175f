# The repair of a lost volume ignores the backup's segments

`tests/bugs/admitted/bug_repair_of_lost_volume_ignores_segments_in_backup.py` shows it.

**Attempt.** The repair also lists the backup's parts that fit the volume. At first it left out each whose times a newer segment covers, as a merge would. In the
script every later flush does, so the bug still showed. It now leaves out only those that would lie above such a segment. The script has not been run with that.
