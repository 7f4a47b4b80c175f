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
