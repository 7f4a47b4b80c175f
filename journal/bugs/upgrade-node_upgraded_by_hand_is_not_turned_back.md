# A node that was upgraded by hand was not turned back

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_node_upgraded_by_hand_is_not_turned_back.py` shows it.

**How it showed.** The roll said that every node ran the earlier release again, while one that had been upgraded between two of its runs did
not.

**Cause.** The list of nodes on trial was a diary of the roll's own orders. It was set against the nodes' versions only in a new roll.

**Fix.** The list is brought into line with the versions at the start of every command, after a postponed step, and at each step of turning
back (`begin` and `adopt` in `crates/roll/src/step.rs`). A node of the new version goes on trial, and one that has lost it is due again.
Before a pass, every member must run the version that was asked for.

**Cost.** None. A roll that changes only a flag has no version to go by, and still relies on its list.

**Tests.** The script, with and without `--control`. `a_resumed_roll_goes_by_what_the_nodes_run`.

Taking nodes off trial at every step was considered and dropped: a command that always installs another version would then be run for ever.
