# Writer cannot load frames as the manual shows

Found by an independent tester of 0.9.0.

**How it showed.** A token that may only write cannot load a frame with pandas over Flight, nor in any way with ADBC for PostgreSQL, nor make a table for `COPY`.

**Cause.** pandas first asks for the tables (`GetTables`), and the driver for PostgreSQL reads `pg_attribute` as it connects. Both are answered by queries that open the database through `Source::open` in crates/door/src/reading.rs, which needs the grant to read. crates/statements asks for both grants for any `CREATE TABLE`, also one of a time series (from its behaviour; the place was not traced).

**Fix.** `CREATE TABLE` of a time series takes only the grant to write. Flight's listing of one name, and the questions of ADBC's driver for PostgreSQL, are answered for a writer from the table that they name. No listing shows it any other.

**Cost.** A writer learns whether a table of a given name exists, and its columns, as it does from `INSERT` and `COPY`.

**Test.** `tests/bugs/guards/bug_writer_cannot_load_frames_as_the_manual_shows.py`.
