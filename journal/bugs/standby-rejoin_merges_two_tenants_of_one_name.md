# `rejoin` merged two tenants of one name

- **Found by** reading, after the fixes beside it.
- **How it showed:** one tenant read the other's rows.
- **Cause:** the name was all that tied two new databases together.
- **Fix:** the command compares the tokens that name it. If the primary has some and none is common, the rows are set aside.
- **Cost:** one tenant with a new token at each site loads that file itself.
- **Test:** `tests/bugs/standby/bug_rejoin_merges_two_tenants_of_one_name.py`.
