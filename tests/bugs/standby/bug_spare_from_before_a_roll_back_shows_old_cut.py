"""A standby that has run only 0.8.0 for a time, and lost its head, goes back to the cut from before that time.

Kind: wrong
Promise: "No later query there reads an earlier one" (docs/operate/standby.md)
Takes: a roll back, and one lost object before the next upgrade
Trigger: The standby goes back to 0.8.0, and gets a second row. The primary is lost, and so is `site/head`. This release then starts there. In the control the
    site never runs 0.8.0.
Cause: 0.8.0 keeps no `site/spare`, and `from_spare` in crates/standby/src/head.rs believed one of any age.
Siblings: spare_from_before_a_roll_back_makes_standby_a_primary, stale_spare_takes_standby_back_in_time.
"""

import time

from cluster import lower, previous
from finding import CONTROL, conclude
from rig import column, last_words, need, pair, restart_without_head

with pair("--grace", "0s") as (east, west):
    lower(east.folder)
    west.catch_up()
    east.save("plant", "t v=1i 1")
    west.catch_up()
    west.nodes[0].restart(None if CONTROL else previous())
    time.sleep(8)
    east.save("plant", "t v=2i 2")
    west.catch_up()
    need(column(west, "plant", "t") == [1, 2], "the standby to have both rows")
    east.kill()
    time.sleep(2)
    if not restart_without_head(west):
        conclude(CONTROL or "site/head" not in last_words(west), last_words(west))
    found = column(west, "plant", "t")
conclude(found != [1, 2], f"after [1, 2], the standby gives {found}")
