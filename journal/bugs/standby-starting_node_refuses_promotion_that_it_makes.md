# A starting node refused a promotion that it made

- **Found by** an independent tester of the fixes.
- **How it showed:** 409, and then the site was the primary.
- **Cause:** an earlier fix took a head with no seat that is up for a site that is stopping.
- **Fix:** only a node that is itself stopping says so.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_starting_node_refuses_promotion_that_it_makes.py`.
