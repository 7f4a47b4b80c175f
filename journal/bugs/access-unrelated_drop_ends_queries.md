# Dropping one database ended queries on another

Script: `tests/bugs/access/bug_unrelated_drop_ends_queries.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A token's downloads of `plant/autogen`, of a default policy and of a database named only in `FROM` broke off when `spare` was dropped.

**Cause.** Once a token's grants had changed at all, the sweep wanted a grant on the text of the request's `db`.

**Fix.** A query is filed under each database that it opens, and the sweep checks those by the rule that let it in. See [access-write_outlives_its_grant](access-write_outlives_its_grant.md).

**Cost.** None.

**Tests.** The script.
