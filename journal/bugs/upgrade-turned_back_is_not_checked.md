# Turning back was not checked

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_turned_back_is_not_checked.py` shows it.

**How it showed.** `--undo-exec` installed nothing, and the roll said that every node ran the earlier release again.

**Cause.** The version that came back was printed, and not compared.

**Fix.** A node that comes back on the rejected version stays listed as having it, and the roll ends as rejected. The other nodes are still
turned back: stopping at the first such node would leave them all on the bad release.

**Cost.** None.

**Tests.** The script, with and without `--control`. `turning_back_starts_what_is_down_and_leaves_a_node_running`.
