# Lowering gives up the past after a final retention

Found by an independent tester of 0.9.0.

**How it showed.** After one `retain --now` under a rollup, a lowering destroys every database's undo history up to the present, and not only that from before.

**Cause.** crates/past/src/settle.rs, `unseam`, gives up the past through `Rollup::last_sealing`. That is the last entry that made ANY bucket final, which under a retention is always a recent one, and not the entry that made the seam's bucket final.

**Fix.** `unseam` bisects the log for the last entry at which the bucket of any seam was not final, once for each lowering, and gives up only through that.

**Cost.** About six replays of up to 4,096 entries. With a final delete inside that bucket, more is still given up, until the delete is off the record.

**Test.** `tests/bugs/levels/bug_lowering_gives_up_the_past_after_a_final_retention.py`.
