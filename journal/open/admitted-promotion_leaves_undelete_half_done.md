# Promotion leaves undelete half done

Script: `tests/bugs/admitted/bug_promotion_leaves_undelete_half_done.py`. Found by an independent tester of 0.8.0.

**How it shows.** A standby that is promoted during an undelete has only some shards' rows back for good. Nothing says so, and the delete cannot be taken back again.

**Cause,** model-labelled and as of 0.8.0. The standby shows cuts in which a graft is under way, but copies nothing of the past that the graft needs (crates/standby/src/mirror/needs.rs). The promotion then ends the graft as it stands. The command has lost its connection by then, and `promote` does not mention it.

**Attempts.** None yet.
