# Token with many groups is refused by postgres and flight

Found by an independent tester of 0.9.0.

**How it showed.** Somebody in 200 groups can query over HTTP but cannot connect to the PostgreSQL port, and somebody in 400 cannot use Flight either.

**Cause, as the tester read it.** crates/postgres/src/startup.rs reads the password with `MAX_GREETING_BYTES`, which dates from tokens of 51 bytes. For Flight it is a guess: crates/server/src/listener/mod.rs leaves HTTP/2's limit on headers at its library's 16 KiB.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_token_with_many_groups_is_refused_by_postgres_and_flight.py`.
