# Held write lands after its token has lapsed

- **Found by** a developer, as what [the fix for groups](guards-held_write_lands_after_its_group_is_removed.md) left.
- **How it showed:** a batch that was held up between two nodes was saved after its token had expired, or its signing key had been withdrawn.
- **Cause:** its writer checked only that the catalog lists the token or the group.
- **Fix:** a batch counts as contested if it names a group, or a token that has expired by the writer's clock. The writer already asks the receiver of such a batch whether its client waits, and the receiver now says no for a token that has lapsed. No message changes.
- **Cost:** one round trip between nodes for each batch of an issuer's token, for which its stream's next slot waits. Until 0.9.1 is finalized, such a batch names no group and is not checked.
- **Test:** `tests/bugs/guards/bug_held_write_lands_after_its_token_has_lapsed.py`.
