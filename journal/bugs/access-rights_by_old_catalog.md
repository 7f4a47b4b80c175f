# A node that was behind judged rights by its old catalog

Script: `tests/bugs/access/bug_rights_by_old_catalog.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** After a change of the default policy, a node that had missed the push answered for the former default and gave 403 for the new one. After an undrop it gave 403.

**Cause.** A refusal came before the read of the tail, and the check after it passed whenever the token's own grants were unchanged.

**Fix.** A refusal waits for the tail, and the check after the read is a whole one. A query with a syntax error and a revoked token now gets 401 there too. See [access-write_outlives_its_grant](access-write_outlives_its_grant.md).

**Cost.** A refused query of a scoped token reads the tail, as it did before in order to choose between 401 and 403.

**Tests.** The script.
