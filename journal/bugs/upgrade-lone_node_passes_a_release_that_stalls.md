# The roll of a lone node passed a release that stalls

Script: `tests/bugs/upgrade/bug_lone_node_passes_a_release_that_stalls.py`. The author of [an earlier fix](upgrade-stalling_release_hides_behind_its_pings.md) had named it.

**How it showed.** Every request took 220 ms for 2.6. The roll doubted for eight windows, and then said that the release had passed.

**Cause.** The release's own times for `/health` were taken for the crowding of the machine. Several nodes are safe from that, since the first steps go by the others' pings.

**Fix.** A lone node's pings excuse nothing. Timing the store instead was rejected on paper: S3 says nothing about the node's machine.

**Cost.** A sound release is turned back, or its level held, if a lone node's machine becomes so crowded that its median test request takes twice as long plus 20 ms. A second roll measures anew.

**Tests.** The script, and `a_lone_nodes_own_pings_do_not_pass_a_slow_release`.
