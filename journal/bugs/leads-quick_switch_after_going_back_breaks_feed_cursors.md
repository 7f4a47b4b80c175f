# Quick switch after going back breaks feed cursors

Found by an independent tester of 0.9.0.

**How it showed.** Two switches of sites within ten seconds, with the way back to 0.8.1 between them, break the feed's cursors with 500.

**Cause.** crates/past/src/reels.rs, `lower`, writes again only the reels in the primary's bucket. The former primary keeps its own until it next sweeps its bucket. At the second switch crates/standby/src/mirror/copy.rs passes over each reel whose key is there, so the dense one stays in place of the lowered one. With 25 s between the switches it holds.

**Fix.** The round that brings a lowering to a standby first deletes that site's reels and tables of contents, but for those that an undelete needs.

**Cost.** One listing of the standby's past for each lowering.

**Test.** `tests/bugs/leads/bug_quick_switch_after_going_back_breaks_feed_cursors.py`.
