# `rejoin` exchanges two fields whose names both sites have swapped and begun to swap back

- **Found by** an independent tester of the fixes to backups and two sites. It shows always. 0.8.0 loses one of the two points instead.
- **It shows** so: Both sites rename a to c, b to a, c to b, a to c and b to a. A row that the old site then saves is merged with its two values exchanged.
- **Cause.** `add` in crates/standby/src/stranded/renames.rs strikes out the renames of a field that has its first name back, while the primary replays all of its own.
- **Attempts.** Noting every rename [misfiled a point after one was taken back](../bugs/standby-rejoin_misfiles_after_rename_taken_back.md). Striking those out gave this fault.
- **Not built.** Each line would carry its table's whole list of renames, and the primary would pass over the start that its own list shares with that. Until then, the kept file has the right names.
