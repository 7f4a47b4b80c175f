# Held write lands after its group is removed

Found by an independent tester of 0.9.0.

**How it showed.** With single sign-on, a row appears after its group's removal was answered, if its batch was on a slow link between two nodes.

**Cause, as the tester read it.** crates/sql/src/source/permit.rs, `listed_hash`, gives nothing for an issuer's token. So `WritePermit::author` names no token, and the writer cannot check the batch as it does a scoped token's.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_held_write_lands_after_its_group_is_removed.py`.
