"""The feed of `table=meter` delivers rows whose `table` is another name, with no event that tells of that name.

Kind: wrong
Promise: `table` means "only the table of this name" (docs/use/feed.md)
Takes: a rare combination, and a consumer that is behind
Shows: always; not in 0.8.0
Trigger: That of bug_feed_skips_rows_that_undrop_brings_back.py, for a consumer of the former name alone. The control has no final retention, and gets the
    row as one of `meter`.
Cause: `learn_names` (crates/feed/src/step.rs) gives arrears the name of their undrop, and sets the request's filter aside for them. The events `undrop_table`
    and `undelete` are still filtered by it.
Siblings: bug_feed_tests_owed_rows_by_later_names.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, follow, site

with site() as plant:
    plant.save("plant", "meter kwh=0")
    _, cursor = follow(plant, "plant", table="meter")
    plant.save("plant", f"meter kwh=5 {time.time_ns() - 10 * DAY}")
    plant.must("table", "drop", "--db", "plant", "meter")
    plant.save("plant", "meter kwh=0")
    if not CONTROL:
        plant.must("table", "retain", "--db", "plant", "meter", "1d", "--now")
    lines, cursor = follow(plant, "plant", cursor, table="meter")
    plant.must("table", "undrop", "--db", "plant", "meter", "--as", "former")
    foreign = [it for it in lines + follow(plant, "plant", cursor, table="meter")[0] if it["table"] != "meter"]
    conclude(bool(foreign) and "event" not in foreign[0], f"the lines of other tables were {foreign}")
