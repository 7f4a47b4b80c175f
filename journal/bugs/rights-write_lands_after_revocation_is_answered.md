# A write landed after its revocation was answered

Script: `tests/bugs/rights/bug_write_lands_after_revocation_is_answered.py`. Found by an independent tester of rights.

**How it showed.** In 1 of 24 revocations during a pipeline, a row appeared after the answer.

**Cause.** Nothing waited for the slots in flight.

**Fix.** The revocation fences the streams of the databases that the token may write, and [waits for them](rights-slow_write_lands_after_revocation_is_answered.md).

**What remains.** A batch that has passed its last check, and takes longer to reach its writer than the revocation takes, [is still saved](history-held_write_lands_after_revocation.md).

**Rejected.** Having writers refuse every batch from before a revocation. Revoking a fleet's tokens one after another would starve the database's other writes.
