# An undropped policy was no longer the default

Script: `tests/bugs/access/bug_undropped_policy_is_not_default.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** After the undrop, points went to `autogen`, and the tenant lost sight of the old ones.

**Cause.** The default was reset in a commit that the drop did not remember.

**Fix.** See [the design](access-next_tenant_inherits.md). A note remembers it. It returns if the policy does under its own name, and no other has
been made the default since.

**Tests.** The script, and `the_default_ends_with_its_policy_and_returns_with_it` in `crates/catalog/tests/catalog/families.rs`.
