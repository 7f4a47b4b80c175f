# The final drop of a database leaves its past

Script: `tests/bugs/past/bug_final_drop_of_database_leaves_its_past.py`. Found by the tester of the core.

A name stayed legible in a reel after its database was dropped with `--now`. After the final drop of its table alone, it left the store within seconds.

Cause: The drop of a database starts no scrub (crates/catalog/src/draft/past.rs, `noting_erasure`), and the chore that empties it leaves `past/` alone
(crates/chores/src/emptied.rs). So that waits for the janitor's whole pass (crates/shard/src/past/janitor.rs, `work`), every 30 minutes by default.
