# A token for `db` missed the rows of an old `db/autogen`

Script: `tests/bugs/access/bug_old_autogen_hidden_from_grant.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** After an upgrade from 0.3.0 the operator's sum was 11 and the tenant's 1, with no error.

**Cause.** A grant on `db` covered `db/autogen` only where that did not exist, and InfluxQL passes over what is denied.

**Fix.** See [the design](access-autogen_forks.md). `is_granted` covers it, for writes too.

**Tests.** The script, and `an_autogen_from_before_the_level_stays_within_reach` in `crates/catalog/tests/catalog/families.rs`.
