# A statement that is parsed again sends other types than were described

Script: `tests/bugs/postgres/bug_uncached_statement_sends_other_types_than_described.py`. Found by a tester of clients and SQL, by comparing with PostgreSQL 15.

**How it showed.** With `statement_cache_size=0`, asyncpg read 0 for 12 and 2.5e-323 for 5, and could not decode `price * $1`.

**Cause.** A description goes by sample values, and a run by the real ones. Only `told` in `crates/postgres/src/session/extended.rs` reconciles the two, and a second `Parse` of the same text forgets it.
