# `restore --db` went by the command's clock

Found by an independent test of restores, during this round. `tests/bugs/backup/bug_restore_db_goes_by_the_commands_clock.py` shows it.

**How it showed.** With a clock three days ahead it copied 96 of 160 rows, and exited with 0.

**Cause.** The node that runs on the backup has no other clock.

**Fix.** The command compares its clock with the date of the cluster's answer, and refuses if it is over a minute ahead and anything can expire.

**Cost.** None.

**Tests.** The script, with and without `--control`.
