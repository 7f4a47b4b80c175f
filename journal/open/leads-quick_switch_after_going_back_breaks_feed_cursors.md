# Quick switch after going back breaks feed cursors

Found by an independent tester of 0.9.0.

**How it showed.** Two switches of sites within ten seconds, with the way back to 0.8.1 between them, break the feed's cursors with 500.

**Cause, as the tester read it.** crates/past/src/reels.rs, `lower`, writes again only the reels in the primary's bucket. The former primary keeps its own until it next sweeps its bucket. At the second switch crates/standby/src/mirror/copy.rs passes over each reel whose key is there, so the dense one stays in place of the lowered one. With 25 s between the switches it holds.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_quick_switch_after_going_back_breaks_feed_cursors.py`.
