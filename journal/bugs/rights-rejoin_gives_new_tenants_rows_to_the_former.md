# `rejoin` gave a new tenant's rows to the former one

Script: `tests/bugs/rights/bug_rejoin_gives_new_tenants_rows_to_the_former.py`. Found by an independent tester of rights.

**How it showed.** The old site had dropped a database and made another of its name. Its rows were merged into the first.

**Cause.** A database that was new at the old site was merged into whichever had its name.

**Fix.** It is merged only into one that the primary has made since the promotion. Otherwise its rows go to the file of unplaced ones. Two tenants who got one new name at the two sites cannot be told from one who sent again.

**Tests.** The script.
