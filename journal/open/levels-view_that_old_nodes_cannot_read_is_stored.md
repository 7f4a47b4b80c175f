# View that old nodes cannot read is stored

Found by an independent tester of 0.9.0.

**How it showed.** Before finalizing, a new node stores a view with a new feature of SQL, which then gets 400 at every old node and after going back.

**Cause, as the tester read it.** A view is stored as text under the record `VIEW` of level 75 (crates/catalog/src/records/mod.rs), whatever that text needs. The node checks it only with its own planner. `Catalog::obstacles` in descent/rows.rs does not look at views either.

**Attempts.** None built. A level for a view needs a list of the constructs that each release plans, and none exists: 0.8.1 plans some uses of `LATERAL` and not others. A check for the script's one form would pass every other.

**Test.** `tests/bugs/levels/bug_view_that_old_nodes_cannot_read_is_stored.py`.
