# An undrop gave a policy the name of a rollup

Script: `tests/bugs/access/bug_undrop_hides_rollup.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** One name then gave different answers by token and by language, and its drop took the wrong thing.

**Cause.** Creating checked for a rollup of that name, and undropping did not.

**Fix.** See [the design](access-autogen_forks.md). Both use one check, and the undrop gets 409. So does that of a database whose rollup would meet a
policy made meanwhile. Where both exist already, the policy is meant, whoever asks.

**Tests.** The script, and `a_rollup_belongs_to_one_policy_and_never_shares_its_name` in `crates/catalog/tests/catalog/families.rs`.
