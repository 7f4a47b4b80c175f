# One node with a short window ends the undo of deletes

Script: `tests/bugs/past/bug_one_node_with_short_window_ends_undo.py`. Found by the tester of the core.

A delete and a drop were both offered a day. After a planned restart had made a node with `--undo-window 2s` the coordinator, the drop was undone and the
undelete got 404.

Cause: A drop's deadline is in the catalog, but a delete's is only in its answer (crates/server/src/routes/configure/rows.rs). The janitor moves the horizon by
the setting of whichever node coordinates (crates/shard/src/past/janitor.rs, `window`). Nothing compares the nodes' settings, or warns.
