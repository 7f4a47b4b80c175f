# Parallel loads stop halfway for memory

Found by an independent tester of 0.9.0.

**How it showed.** Of eight slow loads to an idle node, several stop halfway for want of memory, without the minute's wait that is promised.

**Cause.** crates/door/src/load/reader.rs `step` asks `bodies.hold` for more memory as the load grows, and gives up at its first refusal. Only `save_frame` in crates/door/src/load/mod.rs has the minute's patience. A load needs about twice as much from its second frame on, so all are let in, save a frame, and then fail. crates/server/src/routes/flight.rs `charged` does the same, and charges each Flight load for all that it has sent, up to 32 MiB.

**Fix.** Before its first frame is saved, a load that has more to come reserves room for the second. If there is none, it gets 503 with nothing saved. After that it waits a minute for memory, as for a busy cluster. Flight's messages are charged by the largest, and not by their sum.

**Not chosen.** Waiting before the first frame: all could then hold one frame and wait for each other.

**Cost.** A node of 2 GiB lets about five long loads into one database at a time.

**Test.** `tests/bugs/record/bug_parallel_loads_stop_halfway_for_memory.py`.
