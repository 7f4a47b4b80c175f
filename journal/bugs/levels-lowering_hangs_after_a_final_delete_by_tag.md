# Lowering hangs after a final delete by tag

Found by an independent tester of 0.9.0.

**How it showed.** After `delete --has-tag --now`, the way back is shut for half an hour or a whole day, although that delete can never be undone.

**Cause.** crates/past/src/any_value.rs, `tend_marks`, waits until `forget_finals` in janitor/clean.rs has taken the delete off the record. That needs every reel from before the delete to be gone, even a scrubbed one. Reels go only in a whole pass, which comes every 30 minutes, and only if their slots were trimmed by the horizon's cut. `give_up::through` moves the horizon once. If that was before the lowering's own trimming, no pass helps, nor does a restart, until the horizon has moved on by age.

**Fix.** Once the horizon has passed the delete and the older slots are packed, the coordinator scrubs that database's reels and ends the mark. The delete stays on record, where 0.8.1 takes it for one of nothing, which it now is. The script's lowering took 25 s.

**Attempts that failed.** Moving the horizon on until the reels had gone took six minutes at least, since young cursors need them.

**Cost.** One more read of that database's reels from before the delete.

**Test.** `tests/bugs/levels/bug_lowering_hangs_after_a_final_delete_by_tag.py`.
