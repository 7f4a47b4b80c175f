"""An export whose client reads all the time, at 500 KB a second, is broken off as stalled when another database asks for many rows.

Kind: outage
Promise: P7, L11
Takes: plain use
Shows: always
Trigger: on one node with default settings, clients of two databases each run 4 exports, and never pause for more than 0.1 s. A third database
    is asked for 120,000 rows. The control runs only 3 exports, so that nobody waits for a place.
Expected: every export is whole, as on 0.6.0. crates/shard/README.md takes a place only from a reader that has been away for 4 s.
Got: one export is broken off after a quarter of its rows, also at 1 MB a second. The log says "breaking off a stalled scan".
    The two databases do this to each other without the third too.
Cause: crates/shard/src/scan/admission.rs, `free_a_seat_for`, goes by when the asking node last came for a page. A page is over 10 MB of text,
    so a client that reads less than about 3 MB a second is away for 4 s between any two.
Siblings: a join that leaves one side unread while it works on the other.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPResponse

from finding import CONTROL, conclude
from rig import Rig, query_path

ROWS, BYTES_PER_SECOND, SLOW_SECONDS = 1_000_000, 500_000, 16

with Rig(1, stores=1) as rig, ThreadPoolExecutor(8) as pool:
    [node] = rig.nodes
    for db in "abc":
        for first in range(0, ROWS, 100_000):
            node.save(db, "\n".join(f"t,s=s{n % 200} v={n}i,w={n}i {n // 200 + 1}" for n in range(first, first + 100_000)))
    assert node.call("POST", "/api/node/flush")[0] == 200

    hurry = threading.Event()

    def export(db: str) -> int:
        lines = 0
        with node.begin("GET", query_path(db, "SELECT * FROM t", "csv")) as link, HTTPResponse(link) as reply:
            reply.begin()
            assert reply.status == 200
            try:
                while piece := reply.read(32768):
                    lines += piece.count(b"\n")
                    hurry.wait(len(piece) / BYTES_PER_SECOND)
            except (OSError, HTTPException) as broken:
                print(repr(broken))
        return lines - 1

    exports = pool.map(export, "aaa" if CONTROL else "aaaabbbb")
    time.sleep(2)
    threading.Timer(SLOW_SECONDS, hurry.set).start()
    assert node.call("GET", query_path("c", "SELECT * FROM t WHERE s < 's12'", "csv"), seconds=40)[0] == 200
    counts = sorted(exports)
conclude(set(counts) != {ROWS}, f"the exports gave {counts} of {ROWS} rows")
