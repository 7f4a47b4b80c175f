# Our own segment format, against Parquet and pco

**Problem.** Our first plan was Parquet with scaled integers. But the mix has 80,000 tables, most with one
device or none, flushed each minute. An earlier estimate for one default Parquet file of 55 columns, 17 kB and
0.8 ms, is four times the data that such a table gathers in a minute. And four fifths of all queries are about one
device, where the cost of opening a reader matters more than the speed of decoding.

**What was built.** `experiments/segment-rivals` stores the load tool's data four ways (`cargo run --release`).

| Format | Layout |
|---|---|
| segment | `docs/storage-format.md` |
| Parquet | A file for each table, sorted by device and time. Decimals as scaled integers with delta packing, other floats split by byte, zstd, pages of 4,096 rows with a page index, footer cached |
| pco, by series | Each field of each device compressed alone, at the default level |
| pco, by 4,096 rows | Devices joined, to spread pco's header over more values |

The rivals get a head start: sorted columns of known scale, a free map from device to rows, no overwrites and no
checksums. The segment is written from a memtable and read through the whole scan path. One thread of an 8-core
AMD EPYC virtual machine; medians of one run.

| Data | Format | Bytes a point | Write, ns a point | Latest row, µs | A device's field, µs | A whole field, µs |
|---|---|---|---|---|---|---|
| Peers', 2,000 devices × 12 | segment | 1.45 | 24 | 33 | 4 | 1,000 |
| | Parquet | 2.21 | 32 | 2,600 | 46 | 121 |
| | pco, by series | 3.57 | 623 | 60 | 3 | 10,200 |
| | pco, by 4,096 | 1.05 | 114 | 891 | 27 | 171 |
| Peers', 2,000 devices × 120 | segment | 0.99 | 8 | 78 | 4 | 1,800 |
| | Parquet | 1.81 | 16 | 2,200 | 39 | 1,200 |
| | pco, by series | 1.21 | 281 | 76 | 4 | 7,300 |
| | pco, by 4,096 | 0.88 | 58 | 835 | 30 | 1,700 |
| Mix, largest table, 679 × 60 | segment | 1.47 | 15 | 14 | 3 | 340 |
| | Parquet | 2.16 | 35 | 524 | 44 | 276 |
| | pco, by series | 2.15 | 340 | 29 | 4 | 1,800 |
| | pco, by 4,096 | 1.28 | 61 | 213 | 44 | 412 |
| Mix, largest table, 212 × 1,800 | segment | 1.30 | 15 | 139 | 16 | 2,300 |
| | Parquet | 1.49 | 22 | 922 | 39 | 1,200 |
| | pco, by series | 1.27 | 114 | 290 | 19 | 3,900 |
| | pco, by 4,096 | 1.27 | 59 | 486 | 42 | 3,600 |
| Mix, 701 tables of 1 × 60 | segment | 1.52 | 13 | 22 | 3 | |
| | Parquet | 5.12 | 335 | 857 | 26 | |
| | pco | 2.09 | 219 | 90 | 2 | |
| Mix, 79 tables of 1 × 1,800 | segment | 1.22 | 9 | 84 | 8 | |
| | Parquet | 1.48 | 35 | 853 | 29 | |
| | pco | 1.19 | 84 | 315 | 15 | |

**Choice.** The segment format. It is the cheapest to write everywhere, and the only one that meets both size targets
inside the budget of about 60 ns a point for a flush and three rounds of compaction. pco spends that on one round.

**Where it loses.** It was expected to win every column of the table, and does not.

- pco over joined devices is smaller: by 11% on the peers' data, 28% on short runs, and 2% on long runs of the mix.
  It codes 101 equally likely steps in 6.66 bits where we take 7, and has no header for each device.
- Parquet sums a whole field faster: up to twice on long runs, and eight times on runs of 12 values, where our cost is
  all in starting each run. It merges nothing there, while our figure includes lining each series up for overwrites.
  The benchmark's table-wide queries mostly read statistics instead, and compaction soon lengthens the runs.
- No other tool can open a segment. Queries can return Parquet instead.

**Details that were decided along the way.**

| Question | Choice |
|---|---|
| Separate forms for constants, counters, step signals and outliers? | No. One form with a width, a base and patches covers them all, and the decoder is 40 lines |
| Divide by 10^scale, or multiply by its reciprocal? | Divide. It is what parsing does, so every short decimal comes back exactly; vectorised, it is 2 to 3% of a profile |
| Sort series by hash or by key? | By key. Keys then share prefixes, and hashes need not be stored. After a split, each child reads the parent's pages and skips half of the series until it has compacted |
| Checksums | One for each 4 kB page, so that a point query checks little. For a table of one device that would add 7%, so a small table has a single checksum and is read whole |
| Statistics on every run? | Only where they take a tenth of it or less, or the run is long |

The last three were settled by arithmetic, not by building both sides.

**Cost of writing.** `cargo bench -p windlass-segment -- mix 0.05 14`, on a heavily shared machine, ns a point.

| Step | Flush | Compaction |
|---|---|---|
| First version | 34 | 21 |
| Outliers found by counting passes instead of a histogram; AVX2 chosen at run time; transposing raw cells before converting them, with rows prefetched; sorting only the late start of a column | 19 | 12 |

At saturation a flush has only about seven rows a series, and the profile was different: a fifth of it was Euclid's
algorithm, looking for a common factor that a random walk never has. Short runs now try only two and five, and one pass
finds all extremes. `peer 20000 7` went from 35 to 22 ns a point.

Sorting the nine samples in registers, leaving runs under 32 values to scalar code, and AVX-512 where it exists (it has a
minimum for 64-bit lanes, which AVX2 lacks) took a further 11 to 16% off `peer 10000 16`, and nothing measurable off the mix.
