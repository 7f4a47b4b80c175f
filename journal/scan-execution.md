# How a scan runs

**Problem.** One mechanism has to answer "the latest reading of a device" in microseconds and "every minute's average
over 60,000 devices" in milliseconds, over memtables and some twenty segments that may overwrite one another.

**Overwrites are resolved by series, not by row.** A general merge of sorted rows compares a key for every row and
rules out statistics. Here keys are compared once for each series. Its chunks nearly always follow one another in time,
so they are joined, and a chunk that overlaps nothing may be answered or skipped from its statistics. Only pieces that do
overlap have their times merged. Flush, compaction and scan share that code.

**No cache of latest values.** It would need memory for every series, and rules for overwrites, deletes, takeovers and
cold starts. Indexes already know when rows are. A scan for the newest N rows guesses the time of the Nth from them, runs
as an ordinary scan from there, and guesses again, eight times as far, if filters left too few. A wrong guess costs only
time. It takes about 10 µs from a memtable and about 100 µs from a segment for 50 fields. "The last value of each device"
uses the same rounds, dropping each device as it is found. On a short history that was a loss: 60,000 devices of 120 samples
took 150 ms in rounds against 42 ms read in full, since every round looks at every series in every segment. Rounds are now
used only where series are long.

**Memtables are tiled.** They first kept rows as they came, at a cache miss for each row that a scan read: 60 ns, against 8 ns from
a segment. [Packing each series' rows together](packed-memtable.md) made that sequential, but one field still touched every cache line: 475 MB for the peers'
data. Now each 16 rows, once complete, are transposed in place, and evenly spaced times are computed, not read. Transposing each row on
arrival was not tried: it would touch 13 lines for each append. For `peer 20000 120`, all of it in a memtable, in two alternating rounds:

| | Average per minute, CPU ms | Append, ns a point | Flush, ns a point |
|---|---|---|---|
| Packed rows | 47, 42 | 3.1, 7.8 | 11.2, 7.5 |
| Tiles, and series prefetched in three stages | 25, 27 | 5.9, 5.9 | 8.3, 6.3 |

The cost to appends is within this machine's noise. A third of what remained was one load: a tile's 16 steps cross a cache line a
quarter of the time, and only their first byte was prefetched.

**Readers never hold the memtable's lock while they work.** Scans run on low-priority threads, and one that was
descheduled under a read lock would delay acknowledgements. A reader takes shared handles on its series,
and a writer copies one only if it is being read at that moment.

**Slices.** Work is cut by series key, and for one long series by time, into jobs of about 256,000 values. Two writes of
a point agree on both, so they always meet in one job. A scan of one small slice never leaves its task. The first version
priced a slice by rows alone, so a memtable of long strings could have come back as one frame of 100 MB; this was found by
reading, and has a test now.

**Devices sample in step.** For averages over buckets of six rows, finding the bucket cost more than decoding. Reusing one
series' buckets for the next when their times are equal, and adding sums in one loop, took 1.44 million values from 16.3
to 10.9 ms of CPU.

**Checking.** `crates/segment/tests/segment/property.rs` runs random histories against a model that shares no code with the engine, with
segments and slices shrunk so that every seam is crossed. `crates/segment/tests/segment/damage.rs` mutates segments and repairs their
checksums, so that the decoders themselves see the damage. `SEEDS=first..end` runs more of either.
