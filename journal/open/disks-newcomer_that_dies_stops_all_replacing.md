# Newcomer that dies stops all replacing

Script: `tests/bugs/disks/bug_newcomer_that_dies_stops_all_replacing.py`. Found by an independent tester of 0.8.0.

**How it shows.** If the process that takes over from a dead one dies during the copy, and the first returns, no seat passes any more, and `stores retire` never ends.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/seating.rs:110. Only the dead newcomer's seat may pass, and the one process that could take it is the witness, which is unfit since it holds the group's files (balance/seats.rs:84). A change cannot be called off, and holds up every other, in every zone.

**Attempts.** None yet.
