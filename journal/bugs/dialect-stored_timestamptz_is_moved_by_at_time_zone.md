# Stored timestamptz is moved by at time zone

Found by an independent tester of 0.9.0.

**How it showed.** `AT TIME ZONE` moves the instant of a `TIMESTAMPTZ` column, so a job that began at 00:30 on 2 July in Berlin shows as 22:30 on 1 July.

**Cause.** A table without time stored `TIMESTAMPTZ` as `TIMESTAMP`, so the planner could not know that the column is an instant.

**Fix.** `CREATE TABLE` commits a note of those columns with the table (`assets/instants.rs`), and the planner takes each for a cast to `timestamptz`. `restore --db` declares them so again.

| Option | Outcome |
|---|---|
| A new type in the table's definition | Needs a level, and a table with one would stop a lowering |
| Refuse the type | Statements that 0.9.0 takes would fail |
| A note with the table's random ID | Chosen. Older releases carry it along, and one that they leave behind fits no later table |

**Not changed.** `time` in a table of time series is a time without a zone, however it was declared. The manual of 0.9.0 says so by name, and clients are told `timestamp`. ADBC declares `TIMESTAMPTZ` for any frame with a zone,
so a mark there would silently change `time AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'`, which is right today, by how a table was first loaded.

**Cost.** One note for each such table. Tables that earlier releases made have none, and their declared types are lost, so they stay `TIMESTAMP`. An older node reads the column as before.

**Test.** `tests/bugs/dialect/bug_stored_timestamptz_is_moved_by_at_time_zone.py`.
