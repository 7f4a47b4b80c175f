# A new coordinator widened an older node's drop

Script: `tests/bugs/upgrade/bug_old_node_drops_policies_unsaid.py`. Found by an independent test of the fixes to names, drops and erasing.

**How it showed.** In a roll, `database drop plant` through a node of 0.4.0 or 0.5.0 also took `plant/week` and did not say so. That node's undrop
brought back only `plant`, and with `--now` the rows were gone at once. No release had this: it came with
[the fix for the next tenant](access-next_tenant_inherits.md).

**Cause.** That fix gave `Hide` and `DropDatabaseAndGrants` a wider meaning at the coordinator, whoever had sent them.

**Fix.** They mean one database again. A new sender marks its intent, and only then does the coordinator take along the policies, the grants on them
and the default. A new kind of change would have needed a level, since an older coordinator cannot decode one. So the mark is the deletion of a
`DROPPED_WITH` note of the cluster that never exists. An older coordinator logs that to no effect, and a new one does not log it. Going by the
sender's version in the roster would also have worked, but would tie the meaning of an intent to a string, and to who sends it.

A final drop with `--keep-tokens` is marked too, so it now also takes a policy that was made meanwhile.

**Cost.** No level and no new format. A drop through an older node has that release's faults until the node is upgraded. A family that a new node
dropped comes back through an older one by one undrop for each name, which `docs/upgrading.md` says.

**Tests.** The script, and `the_drop_of_an_older_node_takes_one_database_and_the_grants_on_its_name` in `crates/catalog/tests/catalog/families.rs`.
Three tests there sent a bare change and expected the wider meaning, and one compared the intent itself. They now commit what `drop_family` makes.
