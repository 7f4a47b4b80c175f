# The policy `autogen` meant another policy

Script: `tests/bugs/erasing/bug_delete_from_autogen_hits_other_policy.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** `DELETE FROM autogen.t` with `db=plant/year` erased the rows of `year`.

**Cause.** `autogen` also stood for "none was named", so it left the database's name as it was.

**Fix.** See [the design](access-autogen_forks.md). No policy is now `None`, and `autogen` is always the database before the slash.

**Tests.** The script, and `autogen_is_the_database_itself_and_is_never_made_apart_from_it` in `crates/catalog/tests/catalog/families.rs`.
