# Commands did not know that `db/autogen` means `db`

Script: `tests/bugs/access/bug_autogen_unknown_to_commands.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** Six commands said "database not found", `system.shards` was empty, and `DROP DATABASE` succeeded and dropped nothing.

**Cause.** They looked the request's own name up.

**Fix.** See [the design](access-autogen_forks.md). They use `database_meant`. The drop is refused, and says why.

**Tests.** The script, and `autogen_is_the_database_itself_and_is_never_made_apart_from_it` in `crates/catalog/tests/catalog/families.rs`.
