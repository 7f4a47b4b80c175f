# The feed skips rows once a drop of a field has lapsed

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** under a short undo window, when a cursor is in the middle of a slot whose reel began before a final delete. A drop of a field lapses, the coordinator restarts, and over 1,000 of 40,000 rows are never delivered.
- **Cause.** `seal_of` takes a slot from after the last erasure for one that no scrub can reorder. A scrub chooses whole reels, and takes every destroyed field out of each of their slots.
