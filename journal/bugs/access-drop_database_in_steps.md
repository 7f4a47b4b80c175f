# `DROP DATABASE` left a policy that a write made again

Script: `tests/bugs/access/bug_drop_database_in_steps.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** A write between the statement's commits made the default policy again, and the next tenant read its row.

**Cause.** There was a commit for each policy, and the grants went last.

**Fix.** See [the design](access-next_tenant_inherits.md). All goes in one commit, so that write gets 403.

**Tests.** The script, and `a_drop_takes_all_policies_and_grants_even_those_that_its_sender_did_not_know` in
`crates/catalog/tests/catalog/families.rs`.
