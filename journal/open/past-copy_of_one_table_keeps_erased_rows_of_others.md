# A copy of one table keeps erased rows of others

Script: `tests/bugs/past/bug_copy_of_one_table_keeps_erased_rows_of_others.py`. Found by the tester of the core.

After `restore --table turbine`, a name that was deleted from `meter` with `--now` stayed legible in a segment, also once `meter` was dropped with `--now`. With
the copy dropped, it left the store within seconds.

Cause: The copy borrows whole segments, with the rows of every table in them (crates/manifest/src/loan.rs, `lent`), and the janitor spares what is lent
(crates/shard/src/past/janitor.rs, `is_lent`). Nothing has the copy rewrite such a segment: it sees only its own tables, and no erasure in them
(crates/shard/src/reclaim.rs, `judge`). A delete in the copy gets 404, and a full compaction leaves the segment as it is.
