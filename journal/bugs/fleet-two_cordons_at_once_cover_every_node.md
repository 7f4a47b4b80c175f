# Two cordons at once covered every node

Script: `tests/bugs/fleet/bug_two_cordons_at_once_cover_every_node.py`. Found by an independent tester of rolls and fleets.

**How it showed.** Both were taken, and neither took any work away.

**Cause.** The route judged a cordon by the catalog that it had read.

**Fix.** The draft judges it. Replay is unchanged.

**Tests.** The script.
