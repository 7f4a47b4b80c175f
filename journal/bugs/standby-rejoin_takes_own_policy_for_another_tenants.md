# `rejoin` took a tenant's own policy for another's

- **Found by** an independent tester of the fixes.
- **How it showed:** its rows were set aside.
- **Cause:** an earlier fix compared tokens also for a new policy of an old database.
- **Fix:** a family from before the promotion is one tenant's.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_takes_own_policy_for_another_tenants.py`.
