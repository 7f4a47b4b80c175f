# Lowering gives up the past after a final retention

Found by an independent tester of 0.9.0.

**How it showed.** After one `retain --now` under a rollup, a lowering destroys every database's undo history up to the present, and not only that from before.

**Cause, as the tester read it.** crates/past/src/settle.rs, `unseam`, gives up the past through `Rollup::last_sealing`. That is the last entry that made ANY bucket final, which under a retention is always a recent one, and not the entry that made the seam's bucket final.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_lowering_gives_up_the_past_after_a_final_retention.py`.
