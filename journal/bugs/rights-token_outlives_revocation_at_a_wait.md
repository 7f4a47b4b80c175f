# A token outlived its revocation at a wait

- **Found by** testers of rights, one wait at a time.
- **How it showed:** a cursor went on after its token was revoked.
- **Cause:** rights were checked once.
- **Fix:** [permits](../permits.md). This script is their guard: it stops each kind of request wherever a node waits for its client.
- **Cost:** none besides.
- **Test:** `tests/bugs/rights/bug_token_outlives_revocation_at_a_wait.py`.
