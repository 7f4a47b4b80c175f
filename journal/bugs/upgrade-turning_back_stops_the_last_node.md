# Turning back stopped the last running node

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_turning_back_stops_the_last_node.py` shows it.

**How it showed.** One of two nodes crashed on the new release. Both were turned back at once, and none ran for 3 s.

**Cause.** Nodes that were down and a batch of running ones shared a step, and turning back did not wait for the others.

**Fix.** What is down is started first and alone, also if it is not on trial. Next come nodes on trial that are not ready. A ready node is
stopped once all others are ready. That wait is bounded, because the rejected release may be what keeps them unready, but the last ready
node of several is never stopped.

**Cost.** Turning back takes one more step after a crash, and up to 40 s more for each step while another node is down or not ready.

**Tests.** The script, with and without `--control`. `turning_back_starts_what_is_down_and_leaves_a_node_running`.
