# Refused queries counted as another tenant's

Script: `tests/bugs/access/bug_refused_queries_count_for_other_tenant.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** 200 queries that got 403 showed as the usage of the database that they named.

**Cause.** A query took the share of the name that it gave, before its right was checked.

**Fix.** It takes a database's share only if that exists and its token may read it. Otherwise it takes one that belongs to the token, which is in no report. So no token can fill another tenant's queue, or make a node forget figures by naming thousands of databases, and InfluxQL without `db` no longer shares one queue among all tenants.

**Cost.** None.

**Tests.** The script, and `usage_stays_with_the_database_that_was_used` in `tests/cluster/tokens.rs`.
