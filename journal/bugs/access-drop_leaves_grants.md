# A drop left the grants on names that had no database

Script: `tests/bugs/access/bug_drop_leaves_grants.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** A token for `db,db/week` read the next tenant's rows under whichever name the first had not used.

**Cause.** Grants were taken back database by database.

**Fix.** See [the design](access-next_tenant_inherits.md). They are taken by name, also when no database is there at all.

**Tests.** The script, and `a_drop_takes_all_policies_and_grants_even_those_that_its_sender_did_not_know` in
`crates/catalog/tests/catalog/families.rs`.
