# A write on a stalled link lands after a revocation

Script: `tests/bugs/history/bug_held_write_lands_after_revocation.py`. Found by the author of an earlier fix, as its sibling.

**Cause.** A batch does not name its token. Once it has left its receiver, nothing tells its writer that it is no longer allowed.

**Attempts.** [Fencing the writers, and checking before each send](../bugs/rights-slow_write_lands_after_revocation_is_answered.md), leave only batches that are on a link. Having writers refuse every batch from before a revocation would starve a database's writes while a fleet's tokens are revoked. What is left is a new message that names the token, which nodes of 0.8.0 cannot read.

**Extent.** The write was allowed when it was sent, and its receiver gives up after 4 s.
