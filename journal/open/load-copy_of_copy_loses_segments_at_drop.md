# A copy of a copy loses its segments at a drop

Script: `tests/bugs/load/bug_copy_of_copy_loses_segments_at_drop.py`. Found by the tester of the core.

The source of a running restore, itself a copy, was dropped with `--now`. The restore got 200, and its database then answered 503 for a segment that the janitor
had deleted.

Cause: The janitor spares a dropped database's folder only for grafts whose source is that database (crates/shard/src/past/janitor.rs, `may_be_grafting`). The
segments lie in the folder of `plant`. `first` no longer holds them, and `second` does not list them yet (crates/shard/src/past/loans.rs, `needed`).
