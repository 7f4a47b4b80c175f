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
| Binary `COPY` has no types | ADBC sends a frame's integers to a float column as they are, and PostgreSQL saves their bits. A column is refused if it has nothing but subnormal floats, or integers with the bits of everyday floats |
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

## Tests

`tests/clients/postgres/test_frames.py` sends seeded random frames by eleven ways, with the real drivers, and compares each table with that of the same rows as lines.
`crates/frame/tests/decoders.rs` damages a body of each format under a cap of 16 MiB. It is seeded and not coverage-guided, since Arrow's decoders panic on some
damage, which the node turns into a 400 and libFuzzer would count as a find.
