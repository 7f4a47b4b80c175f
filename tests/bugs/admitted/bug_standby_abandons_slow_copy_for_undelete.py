"""A standby never gets what an undelete reads if that is held up for 20 s and slow after that, so a promotion leaves that half done however late it comes.

Kind: loss
Promise: docs/use/past.md: a standby "copies what an undelete reads, and finishes it after a promotion"
Takes: the loss of a site during an undelete, and a slow link or store
Shows: always
Trigger: One shard finishes an undelete while the standby is paused. Reads of its list are then held for 24 s, and take 4 s from then on. The primary is killed
    after 50 s, and the standby promoted. In the control the reads are prompt.
Cause: crates/standby/src/mirror/needs/undeletes.rs drops a copy after 20 s, and each later one after 3 s.
Siblings: bug_promotion_leaves_slowly_copied_undelete_half_done.py
"""

import signal
import time

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SPLITTING, must, need, sites, total, undelete_half_done, until

with (
    minio() as gateway,
    sites.site(*SPLITTING, "--flush-interval", "2s", flags=gateway.flags) as east,
    sites.site(*SPLITTING, number=1, nodes=1, of=east) as west,
):

    def pause_standby() -> None:
        west.catch_up()
        west.nodes[0].send(signal.SIGSTOP)

    with undelete_half_done(east, gateway, pause_standby, spare_reads=True) as (rows, _):
        need(until(lambda: total(east, "plant") > 0, 60), "a shard that has finished")
        inner, held_until = gateway.rule, time.monotonic() + 24

        def rule(request: Request) -> bytes:
            if request.method == "GET" and request.key.startswith("past/1/parts/") and not CONTROL:
                time.sleep(max(4, held_until - time.monotonic()))
            return inner(request)

        gateway.rule = rule
        west.nodes[0].send(signal.SIGCONT)
        time.sleep(50)
        east.kill()
    must(west, "standby", "promote")
    west.await_ready()
    until(lambda: total(west, "plant") == rows, 30)
    back = total(west, "plant")
conclude(back != rows, f"the promoted site has {back} of the {rows} rows")
