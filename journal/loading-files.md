# Loading files: refuse before saving, and account for everything

## Lines without timestamps

Six readings piped into `windlass write` became one row: they were held until the end of the input, and a request has one clock reading.
Sending within 0.2 s mends a slow sensor, but a loop at 10 Hz still loses every second reading.

| Option | Result |
|---|---|
| Start a new request whenever a series repeats | It loses nothing, but a file of a million such lines takes a million requests |
| Stamp each line in the command, a nanosecond later if its series repeats | Chosen. It also makes every resend safe, so the command no longer stops after a 504. It uses the client's clock, as Telegraf does |

A pause in a pipe does not show that a line has ended, since a string may hold a newline. The lexer now says whether more text could move
the end of a line. A time-out on an open quote was rejected: on a slow link it would turn the inside of a string into lines.

## Ambiguous files

`01/02/2025` and `1.234` can each be read two ways, and a wrong guess is silent and hard to undo. A fixed sample does not settle them: at one
row a second, the first day after the 12th can be a million rows down. So the file is surveyed until some row settles each question, and only then
sent. A clean file ends the survey after 100,000 cells. A pipe is copied to a temporary file to allow that. Line protocol with `--precision auto` gets the
same treatment, since its first chunk could otherwise be saved in the wrong unit before a later line gave that away.

A column is numbers if half of its cells are. With "all of them", one `Bad` from a SCADA historian would fix the field as text for good.

## One path for CSV and Parquet

Parquet's cells are printed and go through the same conversion as CSV's. Converting its arrays directly would save printing and checking each number, but
would need a second copy of the rules for zones, types and reports. Both end as line protocol, so the server needs nothing new and a node of 0.3.0 takes them.

| File, release build, one node on a busy shared machine | Time | Points a second | The command's CPU |
|---|---|---|---|
| CSV with semicolons, decimal commas and a zone; 200,000 rows of 50 fields | 1.2 to 1.6 s | 6 to 8 million | 1.0 s |
| The same as Parquet | 1.8 s | 5.6 million | 1.8 s |
| The same as line protocol | 1.2 s | 8 million | 0.5 s |
| CSV of 2 million rows of 2 fields | 1.7 s | 2.4 million | 1.7 s |

Wide CSV waits for the node, since requests go one at a time. Narrow CSV is bound by the one thread that converts rows, at 0.8 µs a row.

## Narrow files

The 0.8 µs a row had no single cause. Figures are million points a second for 2 million rows of two fields, into three nodes on a virtual machine of 8 shared cores.

| Change | ISO times | Local times, decimal commas | Seconds since 1970 |
|---|---|---|---|
| Release 0.4.0 | 1.9 to 3.8 | 2.1 to 2.8 | 1.7 to 2.3 |
| Usual clocks are read directly, and two requests may be in flight | 3.5 to 4.2 | 2.2 to 4.0 | 2.8 to 3.3 |
| Reading has a thread of its own, and repeats are looked up a chunk at a time | 5.0 to 5.5 | 4.6 to 5.5 | 5.6 to 6.1 |
| A time is read once for the rows that share it | 5.0 to 6.6 | 5.5 to 5.6 | 5.9 to 6.2 |

The parser of times was the first suspect, and mending it gained little. A profile then showed a fifth of the time in the table of recent rows, one cache miss after another, and a fifth in the
CSV reader. That table also makes the second request safe: a chunk goes ahead only if none of its rows is in the chunk before. An eighth of the third case was a comparison with an empty string,
probably because its dangling pointer makes a masked vector load slow.

A small file is bound by what it pays once: starting the program, the survey, and making the database and the table. 200,000 rows take 0.11 to 0.16 s and 50,000 take 0.05 to 0.10,
which is half of what they did, but only 1 to 3.5 million points a second.
