# Cancelled copy overwrites later write

Found by an independent tester of 0.9.0.

**How it showed.** A COPY or INSERT whose client has given up by a cancel, as asyncpg's `timeout` does, is saved later over a newer value that was acknowledged meanwhile.

**Cause.** crates/postgres/src/presence.rs `run_until` lets a change go on after a cancel, and tells nobody. The writer finds the late batch contested and asks its receiver whether the client still waits (crates/stream/src/writer/late.rs). That says yes for as long as the connection is open: COPY's `Client` is `()` (session/copy.rs), and INSERT's author has no presence (crates/door/src/write/mod.rs `write_lines_while`).

**Fix.** A cancel does what a closed connection does. A statement is dropped, which calls its order off and leaves its batches unawaited. It answers `57014` if no commit had begun, and else `40003`. A `COPY` puts its presence in doubt and begins no further frame, so its count of saved rows stays right. The cancel holds until the next `Sync` or `Flush`, so it cannot fall between two statements of one batch.

**Not chosen.** A presence for every statement would tell a client that still listens the true outcome. But orders know no presence, and dropping is the path that HTTP's changes take already.

**Cost.** A statement that is cancelled while it is being saved gets an unknown outcome, where it used to run to its end.

**Test.** `tests/bugs/record/bug_cancelled_copy_overwrites_later_write.py`.
