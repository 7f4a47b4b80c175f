# Values bound at stopping node are not found

Script: `tests/bugs/standby/bug_values_bound_at_stopping_node_are_not_found.py`. Found by the tester of the fixes to sites and connections.

## How it showed

At a standby, values that `flightsql-dbapi` binds at a node in its `--grace` are not found by a run at another, which fails as the client's own mistake.

A node gets SIGTERM and acknowledges a binding a second later. The run goes to the other while the first still serves. The control is at the primary.

It shows always, on 0.8.0 too.

## Cause

A standby's node gives up its seat when its grace begins, so `take_binding` (crates/sql/src/bindings.rs) no longer asks it. `keep_binding` then only marks what
the others hold, and acknowledges values that none of them can reach.
