# Token with many groups is refused by postgres and flight

- **Found by** an independent tester of 0.9.0.
- **How it showed:** somebody in 200 groups can query over HTTP but cannot connect to the PostgreSQL port, and somebody in 400 cannot use Flight either.
- **Cause:** the PostgreSQL port and its library both read a password of at most 10,000 bytes, and HTTP/2 had its library's 16 KiB for headers.
- **Fix:** both take the 64 KiB of HTTP/1. Raising the port's own limit was not enough, so it reads that one message itself.
- **Cost:** a connection that has shown no token yet can hold that much, as on HTTP.
- **Tests:** `tests/bugs/guards/bug_token_with_many_groups_is_refused_by_postgres_and_flight.py`.
