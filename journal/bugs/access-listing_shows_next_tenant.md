# A listing showed the next tenant's tables

Script: `tests/bugs/access/bug_listing_shows_next_tenant.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A token's request for the tables of `plant` stalled while `plant` was dropped and made again, and was answered with the new tables.

**Cause.** The grant was checked in one catalog, and the name looked up in a second and a third.

**Fix.** The listings of tables, databases and rollups, and `SHOW DATABASES`, take the token from the one catalog that they list. See [access-write_outlives_its_grant](access-write_outlives_its_grant.md).

**Cost.** None. Describing a table reads the tail once less.

**Tests.** The script.
