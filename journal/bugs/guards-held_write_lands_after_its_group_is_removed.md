# Held write lands after its group is removed

- **Found by** an independent tester of 0.9.0.
- **How it showed:** with single sign-on, a row appears after its group's removal was answered, if its batch was on a slow link between two nodes.
- **Cause:** a batch of an issuer's token named nothing that its writer could check.
- **Fix:** from the level of `CLAIMS` it names a group that lets it write, in the place of a token's hash. The writer checks that group's grant in the catalog of its slot. `group remove`, and a `group set` that takes a grant to write, wait for the writers as a revocation does.
- **Cost:** 33 bytes and the decoding of one group for each such batch. A write whose named group loses the grant gets 503, even if another of its groups has that.
- **Tests:** `tests/bugs/guards/bug_held_write_lands_after_its_group_is_removed.py`.
