# Lost slots pass for the end of their stream

Script: `tests/bugs/admitted/bug_lost_slots_pass_for_the_end_of_their_stream.py`. Found by an independent tester of 0.8.0.

**How it shows.** If the store loses a stream's last slots, queries answer 200 without their rows and `verify` finds nothing, though a cut was committed for them.

**Cause,** model-labelled and as of 0.8.0. crates/stream/src/succession.rs:130 seals at the first empty slot, since only a later slot, a flush or a surviving node says that one had settled. From level 90 the writer commits a cut within 0.75 s of every write, but that does not say how far its stream had come.

**Attempts.** None yet.
