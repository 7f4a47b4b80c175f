# A restored site could not rejoin

- **Found by** an independent tester, a model.
- **How it showed:** `rejoin` ended with "site/head is missing", and at its next start the superseded site took writes. So it is on 0.8.0.
- **Cause:** a restored bucket has no head, and one without is detached from its sites at each start.
- **Fix:** meeting the primary gives it a head, before it closes.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_restored_site_cannot_rejoin.py`.
