# The next tenant of a name inherited its usage

Script: `tests/bugs/access/bug_usage_outlives_drop.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** After one write, `system.usage` showed 31.

**Cause.** Nodes kept the figures by name.

**Fix.** They keep them by the database's ID, and the node that asks puts the names to them. So the figures also follow `undrop --as`. Clearing them at a drop would have needed every node to see the drop in time, and would have lost them for an undrop.

**Cost.** The question between nodes has a new field, and the answer too. A node of an earlier release ignores the first and answers by name, so its share keeps the bug until it is upgraded. A refused write to a database that does not exist is counted nowhere.

**Tests.** The script, `usage_stays_with_the_database_that_was_used` in `tests/cluster/tokens.rs`, and a unit test of the question in `sql/src/oversight.rs`.
