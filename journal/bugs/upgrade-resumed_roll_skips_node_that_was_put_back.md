# A roll passed with a node on the old release

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_resumed_roll_skips_node_that_was_put_back.py` shows it.

**How it showed.** The canary was put back while the roll was stopped. The resumed roll reported a pass.

**Cause.** A node that was listed as on trial was never due again.

**Fix.** It is due again, and versions are checked before a pass. See [what the nodes
run](upgrade-node_upgraded_by_hand_is_not_turned_back.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `a_resumed_roll_goes_by_what_the_nodes_run`.
