# A repeated `rejoin` took its own merge for a tenant

- **Found by** an independent tester of the fixes.
- **How it showed:** the rest of a new database was set aside.
- **Cause:** an earlier fix took a database at the primary for a sign of another tenant.
- **Fix:** only a token there is one.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_repeated_rejoin_takes_own_merge_for_a_tenant.py`.
