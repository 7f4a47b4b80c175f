# The policy `autogen` meant another policy

Script: `tests/bugs/access/bug_autogen_of_policy_name.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** With `db=plant/week`, the policy `autogen` read, overwrote and deleted the rows of `week`.

**Cause.** `autogen` also stood for "none was named", so it left the database's name as it was.

**Fix.** See [the design](access-autogen_forks.md). No policy is now `None`, and `autogen` is always the database before the slash.

**Tests.** The script, and `autogen_is_the_database_itself_and_is_never_made_apart_from_it` in `crates/catalog/tests/catalog/families.rs`.
