# A restore lacks the last writes of a writer that died

Script: `tests/bugs/sites/bug_restore_lacks_last_writes_of_dead_writer.py`. Found by the tester of sites.

Only a writer knows that a cut is due. If it dies, the writes of its last second are in the next cut that any node makes, which bears its own late time. A restore to a time
in between takes the cut before them. No row is lost: a restore to just after that next cut has them, and the command prints the time of the cut that it used.

A fix is possible, and none has been built:

| Option | What is against it |
|---|---|
| Take the later cut for the times in between | In a cluster that was idle, those writes may be hours after the time asked for, and be the very mistake |
| Refuse those times, if a generation was sealed before the later cut and has slots stamped since the earlier one | It also refuses the idle time before such writes, though it can name both cuts. This is the smallest step |
| A time in each slot | A new form of slots and reels, so a new level |
