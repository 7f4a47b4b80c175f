"""One delete that a site sent to its store lands after it has become the primary again, and takes rows that a feed has yet to deliver, or a segment.

Kind: loss
Promise: P8, and a cursor outlasts "a switch of sites" (crates/feed/README.md). "A put or delete may have been applied, or may yet be" (crates/blob)
Takes: one fault (one request to the store is some seconds late)
Shows: always, in the first case. The second holds wherever a primary mends a lost segment from its standby.
Trigger: A gateway before MinIO answers one delete with 504, and passes it on only when the switch back has been refused, or has been made. In case `past`
    it is the sweep's, between two switches. In case `segment` it is that of a drop which only the old primary made, before a promotion and a rejoin.
    In the control the gateway passes it on at once.
Expected: The cursor gets every row, and so does a query.
Cause: The sweep and `rejoin` delete the past of the site's earlier term, and a switch copies the last minutes of it under the same keys.
Siblings: bug_late_delete_of_standby_destroys_the_new_primary.py
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import Request, minio
from rigs import rig_of

sites = rig_of("sites")
SMALL = ("--memory", "512MiB")
TIMED_OUT = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"


def run(case: str) -> int:
    """How many of ten rows are read in the end."""
    held: list[Request] = []
    seen: list[str] = []

    def hold_one(request: Request) -> bytes:
        seen.append(request.target)
        body = request.body.decode(errors="replace") if "?delete" in request.target else ""
        if held or not ("/rows/" in body if case == "past" else "<Key>shard/" in body):
            return request.forward()
        held.append(request)
        if CONTROL:
            request.forward()
        return TIMED_OUT

    with minio() as gateway, sites.site(*SMALL, nodes=1, flags=gateway.flags) as east, sites.site(*SMALL, number=1, nodes=1, of=east) as west:
        east.save("plant", "other v=0i 0" if case == "past" else "t v=0i 0")
        cursor = east.feed("plant")[2]
        gateway.rule = hold_one
        for number in range(10):
            east.save("plant", f"t v={number}i {number}")
        sites.need(east.ask("POST", "/api/node/flush", "")[0] == 200, "a flush")
        wait_for("the rows to be in the past", lambda: any("/rows/" in it for it in seen))
        west.catch_up()
        if case == "past":
            west.must("standby", "switch")
            wait_for("the sweep", lambda: held, 120)
        else:
            with sites.link_cut(east, west):
                east.must(*"table drop --db plant t --now".split())
                wait_for("the segment's delete", lambda: held, 240)
                east.kill(*east.nodes)
            west.must("standby", "promote")
            east.revive()
            east.await_role("superseded")
            east.must("standby", "rejoin", "--of", west.url, "--erasures", "skip")
        east.catch_up()
        switch = east.command("standby", "switch")
        if switch.returncode != 0:
            sites.need(not CONTROL and "a delete got no answer" in switch.stderr, f"the switch back: {switch.stderr}")
            held.pop().forward()
            gateway.rule = Request.forward
            east.must("standby", "switch")
        for request in [] if CONTROL else held:
            request.forward()
        east.kill(*east.nodes)
        east.nodes[0].wipe()
        east.revive()
        east.await_ready()
        if case == "past":
            return sum("event" not in line for line in east.feed("plant", cursor)[1])
        deadline = time.monotonic() + 90
        while not isinstance(rows := east.sql("plant", "SELECT v FROM t"), list) and time.monotonic() < deadline:
            time.sleep(0.5)
        return len(rows) if isinstance(rows, list) else 0


outcomes = {case: run(case) for case in ("past", "segment")}
conclude(any(it != 10 for it in outcomes.values()), f"of ten rows, so many are read: {outcomes}")
