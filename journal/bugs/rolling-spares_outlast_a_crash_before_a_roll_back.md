# Spares outlast a crash that is followed by a start of 0.8.1

- **Found by** the author of the [spares](../spare-slots.md), by reading.
- **It showed** as the rows of a killed writer's last slots in its folder, whatever was erased later, for as long as the node ran 0.8.1.
- **Cause.** Only a start of 0.9.0 deleted them, and 0.8.1 does not know their folder.
- **Fix.** They lie in `spill/spares`. 0.8.1 empties `spill` whenever it starts, and 0.9.0 deletes only its queries' folders there. Keeping spares only from 0.9.0's level on
  would have left the last slots unguarded during a roll, and missed a node that is down throughout the lowering.
- **Cost.** None.
- **Test.** `tests/bugs/rolling/bug_spares_outlast_a_crash_before_a_roll_back.py`.
