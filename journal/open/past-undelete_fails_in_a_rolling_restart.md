# An undelete fails in a rolling restart

Script: `tests/bugs/past/bug_undelete_fails_in_a_rolling_restart.py`. Found by an independent tester of the core.

A ready node took an undelete, got SIGTERM, and answered 504 as soon as its shard had moved. 0.8.0 answers 200.

Cause: `see_through` (crates/shard/src/past/graft/finish.rs) gives up at a draining node's first error, and the drain itself makes one.
