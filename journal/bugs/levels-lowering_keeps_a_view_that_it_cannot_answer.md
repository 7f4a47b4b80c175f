# A lowering keeps a view that the older release cannot answer

- **Found by** an independent tester, as a sibling of [the view that old nodes cannot read](levels-view_that_old_nodes_cannot_read_is_stored.md). That has the cause, the fix and the cost.
- **How it showed:** a view with `LATERAL (… LIMIT 1)` that was made after finalizing got 400 after going back to 0.8.1.
- **Test:** `tests/bugs/levels/bug_lowering_keeps_a_view_that_it_cannot_answer.py`.
