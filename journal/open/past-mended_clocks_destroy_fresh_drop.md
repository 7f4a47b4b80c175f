# Mending clocks that were behind destroys what was just dropped

- **Found by** an independent tester of the past and the feed. 0.8.0 has it too.
- **It shows** when a table is dropped, or a retention shortened, while all clocks are behind by more than the undo window. Seconds after they are mended it cannot be undone, though nobody confirmed a jump. A delete of the same moment can.
- **Cause.** The end of the window is taken from the clocks that are in doubt. `for_undoing` never believed their jump, so to it that end has long passed.
