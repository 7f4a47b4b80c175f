# The feed loses an undelete across a rollback

Script: `tests/bugs/past/bug_feed_loses_undelete_across_rollback.py`. Found by an independent tester of the core.

A consumer asked during an undelete, and next at a node that had since gone back to 0.8.0. It caught up without the event.

Cause: `graft` (crates/catalog/src/draft/past.rs) goes by the roster at the undelete's start. A later node of 0.8.0 tells of it only at that entry, which the cursor has passed.
