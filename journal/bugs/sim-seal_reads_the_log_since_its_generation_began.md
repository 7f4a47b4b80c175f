# A seal reads the log since its generation began

Found by the simulation, when a change to planned moves gave its seeds other schedules.

**How it showed.** A stream's writer was cut off. Its stream got a successor only after 6 s, and writes to healthy nodes got 504.

**Cause.** A sealer that has not heard of the last slot goes by the stream's landmark, and checks the one entry of the log that this names. It asked for the entries from there on, and took the first.
But that reads the rest of an unpacked stretch before it yields any, and did so with one request at a time.

**Fix.** It reads that entry alone, with `read_one`. The first attempt held. `crates/log/src/base.rs` and `crates/standby/src/mirror/entries.rs` read one entry in the same way, where no write waits for it.

**Cost.** None.

**Test.** `a_seal_takes_no_longer_for_the_entries_since_its_generation_began` in `tools/sim/tests/sim/writers.rs`.
