"""`rejoin` loses for good a write whose slot the old site's store holds up until the stranded rows have been read.

Kind: loss
Promise: "`rejoin` first saves all that only this site acknowledged" (docs/operate/standby.md); P1
Takes: an ordinary fault: a promotion, and one put that takes seconds
Shows: 3 of 3
Trigger: The put of one write's slot is held while `rejoin` runs: for 3 s, or until the site is told to give up its rows. That order then waits for the
    write's answer. The control holds nothing.
Cause: As in bug_rejoin_loses_writes_in_flight.py, which meets this moment by chance.
Siblings: None that are known.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SMALL, column, link_cut, need, site

HELD_FOR = 3

with minio() as gateway, site(*SMALL, nodes=1, flags=gateway.flags) as east, site(*SMALL, number=1, nodes=1, of=east) as west, ThreadPoolExecutor() as pool:
    is_held, may_pass = threading.Event(), threading.Event()

    def rule(request: Request) -> bytes:
        if request.method == "PUT" and request.key.startswith("wal/") and b"stranded" in request.body:
            is_held.set()
            may_pass.wait(0 if CONTROL else HELD_FOR)
            may_pass.set()
        if request.method == "PUT" and request.key == "site/head":
            may_pass.set()
            write.result()
        return request.forward()

    east.save("plant", 't v="shared" 1')
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        gateway.rule = rule
        write = pool.submit(east.write, "plant", 't v="stranded" 2')
        need(is_held.wait(10), "the put to be held")
    print(east.must("standby", "rejoin", "--of", west.url))
    need(write.result() == 204, f"the write to be acknowledged, and not {write.result()}")
    found, kept = column(west, "plant", "t"), "".join(path.read_text() for path in east.folder.glob("stranded-*.lp"))
    conclude(found != ["shared", "stranded"] or '"stranded" 2' not in kept, f"the primary has {found}, and the kept file {kept!r}")
