# An interrupted restore blocked the undrop of its name

Found by an independent tester under load. `tests/bugs/load/bug_interrupted_restore_blocks_undrop.py` shows it.

**How it showed.** The undrop was refused for an hour, and the real drop became final.

**Cause.** A restore begins as a dropped database, and an undrop took the last drop of the name.

**Fix.** The undrop, and the list of drops, pass over unfinished restores.

**Cost.** None.

**Tests.** The script, with and without `--control`.
