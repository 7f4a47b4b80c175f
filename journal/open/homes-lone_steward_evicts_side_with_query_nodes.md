# Lone steward evicts side with query nodes

Script: `tests/bugs/homes/bug_lone_steward_evicts_side_with_query_nodes.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A steward that reaches nobody evicts a node that has all the query nodes with it, if a third is cut off too. Five of six nodes then serve nothing.

Three nodes and three query nodes. The steward and the second node are each cut off from all others. In the control only the steward is.

It shows always. In 0.8.0 the side of four stays.

## Cause

By `votes` (crates/cluster/src/majority.rs) the side of four is a minority, since it is weighed against all silent members together. It gives way to the
steward's heartbeat and writes none of its own (`judge_in_minority`, crates/cluster/src/detector.rs).
