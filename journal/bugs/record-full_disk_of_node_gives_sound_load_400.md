# Full disk of node gives sound load 400

Found by an independent tester of 0.9.0.

**How it showed.** A node whose own disk is full refuses a sound, sorted load with 400 or 500, where 503 would have had its client try another node.

**Cause.** crates/door/src/load/overwrites.rs gives every point to `Collisions`, which writes each 100,000 to the folder for spills, even while the load is sorted and no file will ever be read. A failure there is a `windlass_sql::Error`, whose status is meant for a query (crates/sql/src/error.rs), and crates/door/src/error.rs passes that status on.

**Fix.** A load that cannot write its file of points goes on without it while its rows are in order, since it would never be read. Any other want of disk is 503.

**Cost.** None.

**Test.** `tests/bugs/record/bug_full_disk_of_node_gives_sound_load_400.py`.
