# A switch hung at a node that drained

Script: `tests/bugs/fleet/bug_switch_hangs_at_node_that_drains.py`. Found by an independent tester of rolls and fleets.

**How it showed.** The command got no answer, and the node took two minutes to exit.

**Cause.** The request waited for this node to join, and the drain waited for the request.

**Fix.** A node that drains answers once the site has taken over, with the promotion as the bucket has it.

**Tests.** The script.
