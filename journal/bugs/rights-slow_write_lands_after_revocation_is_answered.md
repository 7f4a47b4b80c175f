# A slow write landed after its revocation was answered

Script: `tests/bugs/rights/bug_slow_write_lands_after_revocation_is_answered.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** With a put of 5 s, a row appeared after the answer.

**Cause.** The revocation waited 3 s, and then got 200 all the same. And a write that its writer had turned away was sent again without a look at its token.

**Fix.** It waits 20 s, and then gets 504. The token is asked about again before each batch, if the catalog has changed.

**Cost.** While a writer of the token's databases is away, a revocation takes hold at once, but is answered only after the failover.

**Tests.** The script, and `refused_rows_are_not_sent_again_once_their_sender_has_lost_its_grant`.
