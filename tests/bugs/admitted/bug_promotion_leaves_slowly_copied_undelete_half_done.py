"""A standby that needs over 20 s to copy what an undelete reads, and is promoted before it has that, has only some shards' rows back for good.

Kind: loss
Promise: PA7, "If the node fails once a restore or an undelete has begun, the coordinator finishes it". docs/use/past.md states it as a limit
Takes: the loss of a site during an undelete, and a slow link or store
Shows: always. 0.8.0 has it however fast the link is
Trigger: All rows of a table of several shards are deleted, and that is taken back while the standby is paused. One shard finishes. The primary's store is then
    slow to give the past to the standby, which shows the half. The primary is killed, and the standby promoted. In the control the store gives it at once.
Cause: crates/standby/src/mirror/needs/undeletes.rs holds cuts back for 20 s only, since every later write would wait too.
"""

import signal
import threading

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
        inner, is_over = gateway.rule, threading.Event()

        def rule(request: Request) -> bytes:
            if request.method == "GET" and request.key.startswith("past/1/parts/") and not CONTROL:
                is_over.wait(120)
            return inner(request)

        gateway.rule = rule
        west.nodes[0].send(signal.SIGCONT)
        until(lambda: total(west, "plant") > 0, 60)
        east.kill()
        is_over.set()
    must(west, "standby", "promote")
    west.await_ready()
    until(lambda: total(west, "plant") == rows, 60 if CONTROL else 10)
    back = total(west, "plant")
conclude(back not in (0, rows), f"the promoted site has {back} of the {rows} rows")
