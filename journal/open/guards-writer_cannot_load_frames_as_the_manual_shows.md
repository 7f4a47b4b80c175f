# Writer cannot load frames as the manual shows

Found by an independent tester of 0.9.0.

**How it showed.** A token that may only write cannot load a frame with pandas over Flight, nor in any way with ADBC for PostgreSQL, nor make a table for `COPY`.

**Cause, as the tester read it.** pandas first asks for the tables (`GetTables`), and the driver for PostgreSQL reads `pg_attribute` as it connects. Both are answered by queries that open the database through `Source::open` in crates/door/src/reading.rs, which needs the grant to read. crates/statements asks for both grants for any `CREATE TABLE`, also one of a time series (from its behaviour; the place was not traced).

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_writer_cannot_load_frames_as_the_manual_shows.py`.
