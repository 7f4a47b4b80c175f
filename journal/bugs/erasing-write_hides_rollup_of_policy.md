# A write hid the rollup of a policy

Script: `tests/bugs/erasing/bug_write_hides_rollup_of_policy.py`. Found by an independent test of the fixes to names, drops and erasing.

**How it showed.** `plant/raw` had the rollup `hourly`. One line with `rp=hourly` made the database `plant/hourly`, and InfluxQL answered from that.

**Cause.** [The fix for rollups of policies](access-rollup_of_policy_mistaken.md) gave them a name in InfluxQL, but the checks for a free name knew only
the rollups of `plant` itself.

**Fix.** A policy cannot share its name with a rollup of any database in its family. That is checked when either is created or undropped. It covers
all policies and not only the default, since the default can change and `db=plant/week` reads the rollups of `week`.

Earlier releases allowed such pairs. They stay, the policy keeps the name, and a family that is dropped as one comes back as one.

**Cost.** A write that would create such a policy gets 400, where 0.5.0 took it.

**Tests.** The script, and `the_rollup_of_a_policy_never_shares_its_name_with_another_policy` in `crates/catalog/tests/catalog/families.rs`.
