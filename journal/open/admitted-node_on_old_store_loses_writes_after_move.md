# Node on old store loses writes after move

Script: `tests/bugs/admitted/bug_node_on_old_store_loses_writes_after_move.py`. Found by an independent tester of 0.8.0.

**How it shows.** After a move to another store, a node that wakes or is started on the old one acknowledges writes, and later joins the new one in silence without them.

**Cause,** model-labelled and as of 0.8.0. Nothing closes the old bucket: the last backup only listens for a heartbeat (crates/backup/src/rest.rs). And the restore's mark excuses any log that lacks the entry in a node's folder (crates/log/src/bookmark.rs:63), even an entry that was made after the move.

**Attempts.** None yet.
