# InfluxQL on a policy used its database's rollup

Script: `tests/bugs/access/bug_rollup_of_policy_mistaken.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** With `db` set to a policy, a query answered from the rollup of `plant` that had the same name, and `DROP RETENTION POLICY` dropped
that one.

**Cause.** The pair of names was joined into `plant/ROLLUP`, which loses the policy.

**Fix.** See [the design](access-autogen_forks.md). `rollup_meant` takes the pair, for reading, dropping and listing. A policy has only its own
rollups. A database has its own first, as before, and then those of its default policy.

**Tests.** The script, and `a_rollup_belongs_to_one_policy_and_never_shares_its_name` in `crates/catalog/tests/catalog/families.rs`.
