# Cancelled copy overwrites later write

Found by an independent tester of 0.9.0.

**How it showed.** A COPY or INSERT whose client has given up by a cancel, as asyncpg's `timeout` does, is saved later over a newer value that was acknowledged meanwhile.

**Cause, as the tester read it.** crates/postgres/src/presence.rs `run_until` lets a change go on after a cancel, and tells nobody. The writer finds the late batch contested and asks its receiver whether the client still waits (crates/stream/src/writer/late.rs). That says yes for as long as the connection is open: COPY's `Client` is `()` (session/copy.rs), and INSERT's author has no presence (crates/door/src/write/mod.rs `write_lines_while`).

**Attempts.** None yet.

**Test.** `tests/bugs/record/bug_cancelled_copy_overwrites_later_write.py`.
