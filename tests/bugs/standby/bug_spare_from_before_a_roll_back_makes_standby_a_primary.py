"""A site that became a standby under 0.8.0, and lost its head, takes a spare from its time as the primary for true.

Kind: wrong
Promise: "Writes and all other changes get 503" at a standby, and a query there reads "a state that the primary really had" (docs/operate/standby.md)
Takes: a roll back, a switch, and one lost object before the next upgrade
Trigger: The primary goes back to 0.8.0, and hands over. Its node is killed, `site/head` is lost, and this release starts there. In the control
    the site never runs 0.8.0.
Cause: 0.8.0 keeps no `site/spare`, and `from_spare` in crates/standby/src/head.rs believed one of any age.
Siblings: spare_from_before_a_roll_back_shows_old_cut, stale_spare_takes_standby_back_in_time.
"""

from cluster import lower, previous
from finding import CONTROL, conclude
from rig import last_words, pair, restart_without_head
from rigs import rig_of

backup = rig_of("backup")

with pair("--grace", "0s") as (east, west):
    lower(east.folder)
    west.catch_up()
    east.save("plant", "t v=1i 1")
    east.nodes[0].restart(None if CONTROL else previous())
    west.catch_up()
    west.must("standby", "switch")
    east.await_role("standby")
    west.save("plant", "t v=2i 2")
    backup.flush(west)
    backup.let_the_wal_go(west)
    east.catch_up()
    west.kill()
    if not restart_without_head(east):
        conclude(CONTROL or "site/head" not in last_words(east), last_words(east))
    role, found = east.standing().get("role"), east.query("plant", "SELECT v FROM t ORDER BY time")
conclude((role, found) != ("standby", (200, [{"v": 1}, {"v": 2}])), f"the standby starts as a {role}, and gives {found}")
