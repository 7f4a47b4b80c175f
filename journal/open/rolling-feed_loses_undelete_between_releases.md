# The feed loses an undelete between releases

Script: `tests/bugs/rolling/bug_feed_loses_undelete_between_releases.py`. Found by an independent tester of the past.

A consumer asked a new node during an undelete, and a node of 0.8.0 afterwards. It got `delete` and never `undelete`. 0.8.0 alone does not have this.

Cause: 0.8.0 tells of it at the entry that begins the graft, and this build at the one that ends it (crates/feed/src/step.rs, `pass_entry`).
