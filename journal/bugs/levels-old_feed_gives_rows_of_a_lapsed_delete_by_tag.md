# Old feed gives rows of a lapsed delete by tag

Found by an independent tester of the fixes.

**How it showed.** After going back, the feed gives the rows that a `delete --has-tag` has erased for good when its undo window ended. Its 410 comes only after them. Release 0.9.0 has it too, without the 410.

**Cause.** `scrub_reels` in crates/past/src/any_value.rs cleans only after final deletes, so reels keep the rows of one that has lapsed, which 0.8.1 takes for a delete of nothing. The fence lies at the end of the lowering, and 0.8.1 delivers all that is before it.

**Fix.** Before it puts a fence, the lowering takes the rows of that database's lapsed deletes by any value out of its reels.

**Cost.** One more read of those reels.

**Test.** `tests/bugs/levels/bug_old_feed_gives_rows_of_a_lapsed_delete_by_tag.py`.
