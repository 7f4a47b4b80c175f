# Lowering hangs after a final delete by tag

Found by an independent tester of 0.9.0.

**How it showed.** After `delete --has-tag --now`, the way back is shut for half an hour or a whole day, although that delete can never be undone.

**Cause, as the tester read it.** crates/past/src/any_value.rs, `tend_marks`, waits until `forget_finals` in janitor/clean.rs has taken the delete off the record. That needs every reel from before the delete to be gone, even a scrubbed one. Reels go only in a whole pass, which comes every 30 minutes, and only if their slots were trimmed by the horizon's cut. `give_up::through` moves the horizon once. If that was before the lowering's own trimming, no pass helps, nor does a restart, until the horizon has moved on by age.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_lowering_hangs_after_a_final_delete_by_tag.py`.
