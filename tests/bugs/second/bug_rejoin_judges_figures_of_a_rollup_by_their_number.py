"""`rejoin` wipes figures that only the old site's rollup has, if the primary's counts as many rows.

Kind: loss
Promise: `rejoin` needs `--accept-loss` if the old site's rollups have figures of rows that `retain --now` has erased and the primary lacks (SB11)
Takes: one fault: the primary is lost while the standby is behind or cut off
Shows: always. Release 0.9.0 has it too
Trigger: Each table gets another kind of stranded write into the time that the old primary then erases. The new primary writes too. In the control the
    old primary only writes present rows.
Expected: `rejoin` refuses, and names each of those tables and no other. In the control it succeeds, though the primary has more history and a new name.
Cause: As in bug_rejoin_loses_corrections_that_live_on_in_a_rollup.py.
"""

import time

from finding import CONTROL, conclude
from second_rig import DAY, SECOND, link_cut, pair

NOW = time.time_ns()
OLD, LAST = (NOW - 900 * DAY) // DAY * DAY, NOW - 30 * DAY - SECOND
HISTORY = [
    *(f'{{0}},id=a v={10**15 + at}i,f=0.{at}1,u={at}u,s="s{at}",b=true {OLD + at * 3600 * SECOND}' for at in range(60)),
    f"{{0}},id=a v=1i {LAST}",
    f"{{0}} f=1 {OLD}",
]
STRANDED = {
    "middle": f"middle,id=a v={10**15 + 6}i {OLD + 5 * 3600 * SECOND}",
    "float": f"float,id=a f=0.510001 {OLD + 5 * 3600 * SECOND}",
    "text": f'text,id=a s="other" {OLD}',
    "field": f"field,id=a further=1 {OLD}",
    "tag": f"tag,id=a,unit=2 v=1i {OLD}",
    "offset": f"offset,id=b v=1i {OLD}",
    "seam": f"seam,id=a v=2i {LAST}",
}
TABLES = [*STRANDED, "same"]

with pair() as (east, west):
    east.save("plant", "\n".join(line.format(table) for table in TABLES for line in HISTORY))
    east.must(*"rollup create --db plant day --every 1d".split())
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", "\n".join([f"same,id=a v=7i {NOW}", f"same,id=a v=7i {LAST + 600 * SECOND}", *(() if CONTROL else STRANDED.values())]))
        east.must(*"database retain plant 30d --now".split())
        east.kill()
    west.must("standby", "promote")
    west.await_ready()
    west.save("plant", f"offset,id=c v=1i {OLD}\nsame,id=a,unit=3 v=1i {OLD}\nsame,id=a v=1i {OLD - DAY}\nsame,id=a v=8i {LAST + 700 * SECOND}")
    west.must(*"field rename --db plant same u renamed".split())
    east.revive()
    east.await_role("superseded")
    done = east.command("standby", "rejoin", "--of", west.url, "--erasures", "repeat")
print(done.stdout, done.stderr)
named = [table for table in TABLES if f" of {table} in the rollup" in done.stderr]
conclude((done.returncode == 0, named) != (CONTROL, [] if CONTROL else [*STRANDED]), f"`rejoin` exited with {done.returncode}, and named {named}")
