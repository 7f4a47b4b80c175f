"""`rejoin` says that the old site has no rows that the primary lacks, and wipes a rollup's figures of corrected rows, since it compares only their number.

Kind: loss
Promise: `rejoin` needs `--accept-loss` if the old site's "rollups count rows that `retain --now` has erased and the primary lacks" (crates/standby/README.md, SB11)
Takes: one fault: the primary is lost while the standby is behind or cut off
Shows: always. Release 0.9.0 has it too
Trigger: Both sites have a rollup and its history. The old primary overwrites an old value, and then shortens the period with `--now`. In the control the
    correction has a time of its own.
Expected: The primary's rollup has the correction after the rejoin. Or `rejoin` refuses without `--accept-loss`, and the old site still has the figures.
Cause: `check` in src/standby/rest.rs subtracts one `count(*)` over all the expired buckets from another. An overwrite or a further field changes no count.
Fix: Refuse if the old site took any write into the erased time after the fork, or compare each bucket's figures.
Siblings: Rows that only the primary has in that time offset as many that only the old site has. bug_rejoin_loses_history_that_lives_on_in_a_rollup.py
"""

import time

from finding import CONTROL, conclude
from second_rig import DAY, link_cut, need, pair

NOW = time.time_ns()
OLD = NOW - 900 * DAY


def total(at) -> object:
    found = at.sql("plant", "SELECT sum(v) AS total FROM day.meter")
    return found[0]["total"] if isinstance(found, list) else found


with pair() as (east, west):
    east.save("plant", f"meter v=0i {OLD}\nmeter v=1i {NOW}")
    east.must(*"rollup create --db plant day --every 1d".split())
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", f"meter v=4710i {OLD + CONTROL}")
        east.must(*"database retain plant 30d --now".split())
        need(total(east) == 4711, "the rollup to have the correction")
        east.kill()
    west.must("standby", "promote")
    west.await_ready()
    east.revive()
    east.await_role("superseded")
    done = east.command("standby", "rejoin", "--of", west.url, "--erasures", "repeat")
    totals = total(west), total(east)
print(done.stdout, done.stderr)
conclude(totals[done.returncode != 0] != 4711, f"the rollup's sum was 4711. `rejoin` exited with {done.returncode}, and the two sites now have {totals}")
