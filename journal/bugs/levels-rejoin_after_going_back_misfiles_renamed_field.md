# Rejoin after going back misfiles renamed field

Found by an independent tester of 0.9.0.

**How it showed.** If the promoted site has gone back to the previous release, `rejoin` saves stranded points in another field, with success.

**Cause, as the tester read it.** crates/standby/src/stranded/mod.rs, `lines`. The comment `AFTER-RENAMES`, which is all that 0.8.1 reads, is left out if the level of the *superseded* site is 99 or more. But the two sites' levels have been apart since the promotion. The primary passes over the comment `LINEAGES`, and applies its own rename to a point that has had it already.

**Fix.** Both comments are always sent, and nothing else in `rejoin` goes by the old site's level.

**Cost.** A line of a renamed field has two comments.

**Test.** `tests/bugs/levels/bug_rejoin_after_going_back_misfiles_renamed_field.py`.
