# A new policy became the default by its name

Script: `tests/bugs/access/bug_default_outlives_its_policy.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** After `database drop plant/week`, a token for `plant` read and overwrote the next policy of that name.

**Cause.** Only InfluxQL reset the default.

**Fix.** See [the design](access-next_tenant_inherits.md). The coordinator resets it in every drop. A rollup cannot take the name of a default that an
earlier release left dangling.

**Tests.** The script, and `the_default_ends_with_its_policy_and_returns_with_it` in `crates/catalog/tests/catalog/families.rs`.
