# A finished query was told that it ran too long

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** up to 30% of short queries with a `LIMIT` failed, here and over Flight.
- **Cause:** holding back the first rows dropped a stream that had ended, which abandoned the query's memory. A straggling task then marked it as late, before the rows were encoded on it.
- **Fix:** the stream is kept for as long as its rows.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_finished_query_is_told_it_ran_too_long.py`, and a unit test in `crates/sql/src/answer.rs` that needs no race.
