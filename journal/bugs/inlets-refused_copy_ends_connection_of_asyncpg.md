# Refused copy ends connection of asyncpg

Found by an independent tester of 0.9.0.

**How it showed.** When a `COPY` of asyncpg is refused before it starts, as for a mistyped column, the node ends the connection, which PostgreSQL keeps.

**Cause.** crates/postgres/src/wire.rs, `Inbox::frame`, passes over the rest of a `COPY` only once `copy_data` has been called. Before that, CopyData and CopyDone reach crates/postgres/src/session/mod.rs as unexpected messages. The protocol says that a server ignores them.

**Fix.** Once a client has signed in, CopyData, CopyDone and CopyFail are passed over outside a `COPY`, whatever the length of the data.

**Cost.** None.

**Test.** `tests/bugs/inlets/bug_refused_copy_ends_connection_of_asyncpg.py`.
