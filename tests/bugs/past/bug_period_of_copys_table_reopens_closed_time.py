"""In a restored database, a table's first period of its own reopens its rollup's closed time. One late line then replaces a whole bucket's figures.

Kind: loss
Promise: docs/use/rollups.md, a line for a time whose raw rows have expired gets "the partial-write 400, even after the retention is lengthened, since the rollup
    cannot tell a new row from one that it has counted"; PA5, the copy is an ordinary database; PA11, a restore lacks what `--now` has erased
Takes: plain use: a restore to before a mistaken `database retain --now`, `table retain` in the copy, and a line that is sent late or again
Shows: 3 of 3. It holds on 0.8.0
Trigger: The rollup is older than the table, and the copy's table gets a period. The control gives that period to the copy's database.
Cause: `copy_database` (crates/catalog/src/past/copy.rs:235) closes the copy's rollups for the later final retention, but leaves `newer_tables` as it
    was at the cut, where `close_rollups` would raise it. So `may_take_history` holds for the table, and `before_retention_changes`
    (crates/catalog/src/draft/rollups.rs:161) sets all its horizons back to the dawn of time.
Siblings: If the copy was restored before the source's rollup had taken over, the erased raw rows show in it again, until it has rewritten them. A finite
    period takes the same path once its undo window has ended.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, count, flush, need, quiet_moment, site

OLD = (time.time_ns() - 10 * DAY) // DAY * DAY

with site("--flush-interval", "1s") as at:
    at.must("database", "create", "plant")
    at.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    at.save("plant", "\n".join(f"meter v=1i {OLD + minute * 60 * SECOND}" for minute in range(60)))
    flush(at)
    time.sleep(5)
    moment = quiet_moment()
    at.must("database", "retain", "plant", "1d", "--now")
    at.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    # The copy's rollup takes over from the erased rows.
    time.sleep(12)
    need((count(at, "copy", "hourly.meter"), count(at, "copy", "meter")) == (60, 0), "a copy with the figures and no raw rows")

    at.must(*(["database", "retain", "copy"] if CONTROL else ["table", "retain", "--db", "copy", "meter"]), "forever")
    erased_shown = count(at, "copy", "meter", "v > 0")
    status = at.write("copy", f"meter v=1i {OLD}")
    counted = count(at, "copy", "hourly.meter")
    conclude(counted != 60 or erased_shown > 0, f"a line that was sent again got {status}; the rollup counts {counted} of 60; {erased_shown} erased rows show")
