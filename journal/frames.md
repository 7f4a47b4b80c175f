# Frames: rows that arrive as columns

**Problem.** Data got in only as line protocol. `windlass write` turned 641 MB of Parquet into 8.5 GiB of text, and took six to nine times as long as
DuckDB. `COPY` and both ADBC drivers failed.

## Where columns join the path of lines

| Option | Outcome |
|---|---|
| The node spells lines, as `INSERT` does | Rejected: printing a float and parsing it again is the cost that was to go |
| A path of its own, from Arrow to segments | Rejected: it needs a stored format, and every rule of schema, retention and drops a second time |
| A row of a frame is a line whose offset is its index | Chosen. `resolve` asks three things of a line: encode it, list its columns, name its table. `ingest/src/input.rs` answers them for both |

A float is kept as the short decimal that is exactly it, if there is one, as the parser keeps `12.5`. The places of the column's last value are tried first, which
costs one division. Frames are not referred to a stream's writer, which would need a new message.

## A stream of any length

It is cut into frames of 8 MiB, and each is one `Door::write`. One is in flight while the next is read, so a failed load has saved a prefix, and can say so.
More in flight would be faster for one client, and lose that. `windlass write` gets its speed from several requests.

All decoding runs under one quota of memory. That is the only defence against claimed sizes, so no decoder's internals need be known. One thing escapes it:
the Parquet library reads a schema by recursion, so a footer of nested groups could overflow the stack and end the process. The count of elements is read first, and the
schema is decoded on a stack sized by it.

## Nothing is misfiled

| Question | Choice |
|---|---|
| New text, with no word on tags | A tag, as in `INSERT`. As a field it would let two loads of two devices overwrite each other, which no check within one load can see |
| Rows that overwrite each other | The load stops. Refusing only the later row would save the first device and make its ID a string field for good |
| Finding them in bounded memory | `INSERT`'s `Collisions`, which spills. Its merge is skipped while each row lies outside its series' span of times, and otherwise runs before a frame is sent, at each doubling |
| Binary `COPY` has no types | Those that the client has shown are used, and otherwise the values are doubted. [The options](bugs/frames-binary_copy_saves_raw_bits.md) |
| `COPY t FROM … HEADER` without a list | The header names the columns. PostgreSQL skips it, but a table's order here is by name, which no file has |

`windlass write` keeps its released rule, that the later row wins and is counted.

## Speed

`tests/clients/time_frames.py --points 60000000`, once, on 8 cores of a busy machine, under `perf`. The build was 0bdd91a8 without the profile, so before dense rows. **Every target is missed.**

| | 50 fields | TSBS's rows | Target |
|---|---|---|---|
| Million points per CPU-second from Arrow | 5.2 | 2.8 | 14; 9 |
| The same from lines | 6.0 | 3.1 | |
| `windlass write` of Parquet; DuckDB | 1.39 s; 0.86 s | 3.80 s; 1.63 s | DuckDB's time |

The guess that `Collisions` would lead was wrong: it is not among the top functions. Turning columns into rows costs about as much as parsing the text does. Most of the rest is shared with lines: applying, packing and flushing.

### After dense rows

A profile of loads of Arrow gave this crate and the check for overwrites about 11% of the cluster's samples with 50 fields, and about 24% with TSBS's rows. The kernel had 42% and 21%. The rest is shared with lines.
So no change to frames alone could reach the targets, which are 1.6 and 2 times today's figures. Two were made:

| Change | Share of the samples before; after |
|---|---|
| Numbers are encoded 64 rows of a column at a time, in vectors. They were read across all columns for each row, with a division each | The encoder's own function, with 50 fields: 8.6%; 1.1%, besides the new vector loop, which the profile does not name apart |
| Short tags are checked, hashed and copied by their 16-byte views | Arrow's `value`, `Frame::new` and the check for overwrites, with TSBS's rows: 9.7%; about 4% |

Together, in turn on a busy machine, 50 fields went from 7.8, 7.9 and 7.8 million points per CPU-second to 8.2, 8.6 and 8.6. TSBS's rows were not timed in turn, and single runs showed no gain. Arrow is still
no cheaper than lines there: each tag is copied into a view, hashed for the check that lines do not have, and then copied into a key. Building each series' key once for a frame was not tried.

[Performance](../docs/performance.md#loading) has the final figures. Those ran on an otherwise idle machine, with a profile for the compiler that predates these changes. In the third round its host took cores away.
Lines cost as much CPU as in 0.8.1, but the load took a fifth to two fifths longer in five pairs of six. The cause was not looked for.

## Tests

`tests/clients/postgres/test_frames.py` sends seeded random frames by eleven ways, with the real drivers, and compares each table with that of the same rows as lines.
`crates/frame/tests/decoders` damages a body of each format under a cap of 16 MiB. `fuzz/targets/frame.rs` does the same by coverage. Arrow's decoders panic on some
damage, which the node turns into a 400, so that target counts only a panic in this crate as a find.
