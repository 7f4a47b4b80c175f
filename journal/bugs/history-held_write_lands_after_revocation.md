# A write on a stalled link landed after a revocation

- **Found by** the author of an earlier fix, as its sibling.
- **How it showed:** a row of a revoked token appeared after the revocation had been answered.
- **Cause:** a batch did not name its token. [Fencing the writers, and checking before each send](rights-slow_write_lands_after_revocation_is_answered.md), left the batches that were on a link.
- **Fix:** under `SIGNED_BATCHES` a batch carries its token's hash. The writer looks that up in the catalog under which it cuts the slot, and so after its read of the tail. The receiver then answers 401.
- **Rejected:** refusing every batch from before any revocation. It would starve a database's writes while a fleet's tokens are revoked.
- **Cost:** 33 bytes and one lookup for a batch of a scoped token. No slot changes. The form is chosen anew for each copy, so none follows a lowering. Below that level the leak stays.
- **Tests:** `tests/bugs/history/bug_held_write_lands_after_revocation.py`, and `a_batch_that_arrives_after_its_token_was_revoked_is_refused_at_the_level_that_names_it`.
