# A postponed step forgot a restarted node

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_postponed_node_is_not_turned_back.py` shows it.

**How it showed.** A resumed roll left one node on the rejected release, and said that all were back.

**Cause.** A postponed step was taken off trial as if it had not begun, but a resume repeats a step that had.

**Fix.** Nodes of that step that run the new version stay on trial. See [what the nodes
run](upgrade-node_upgraded_by_hand_is_not_turned_back.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `a_resumed_roll_goes_by_what_the_nodes_run`.
