# The next tenant of a name inherited the last one's policies

Script: `tests/bugs/access/bug_next_tenant_inherits.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** After `windlass database drop plant`, the next tenant read the old rows of `plant/week`, and the old token read and wrote the new
ones.

**Cause.** Only a prefix ties a database to its policies, their grants and the default. The command dropped one name, and InfluxQL walked the others
in several commits.

**Fix.** One function, `drop_family`, serves HTTP and InfluxQL with one intent. The coordinator itself takes along every policy and every grant under
the name (`draft/family.rs`), if the intent [is marked for that](upgrade-old_node_drops_policies_unsaid.md). The first plan was to have the sender list them, and send the intent back if one had been made meanwhile. That does not
work: the outbox resends the same stale list. The sender still lists those that it knows, so that a coordinator of 0.5.0 drops them too.

An unmarked `DropDatabase` takes no policies along, because `restore --db` uses it to clear the other databases out of its sandbox.

Policies and grants can exist without their database, and a drop goes by an ID. The database is then created first, empty, so an undrop brings that
back as well.

An undrop returns what was hidden in the same entry. Grants on policies that had no database, and the fact that a policy was the default, go in notes
of the new type `DROPPED_WITH`. They cannot go with the saved grants, since older releases rename each of those to the database itself, which would
widen a token after a rollback. A note carries its drop's deadline, so one that an older coordinator left behind is ignored.

It needs no level. Under a coordinator of 0.5.0, grants on unused policies stay, and the answer lists those tokens under `tokens_kept`.

**Tests.** The script, and `a_drop_takes_all_policies_and_grants_even_those_that_its_sender_did_not_know` in
`crates/catalog/tests/catalog/families.rs`.
