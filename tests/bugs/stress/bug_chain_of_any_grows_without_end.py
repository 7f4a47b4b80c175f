"""A short SQL statement with a chain of `= ANY(…)` is never answered and takes the node's memory, where release 0.5.0 answered at once.

Kind: outage
Promise: Q16
Takes: plain use
Shows: always
Trigger: sends `ok = ANY(make_array(true)) = ANY(make_array(true)) …` with 30 links, which is under 1 kB. The control has 2 links.
Expected: the count, or a 400, within 20 s and within the node's 2 GiB.
Got: no answer, and the node passes 2 GiB within 6 s.
Cause: crates/sql/src/parse/spellings.rs:27, which is newer than 0.5.0, writes `ANY` as `NOT … ALL`. The planner copies both operands of `ALL`
    several times, so the expression multiplies at each link, and no memory is claimed for that.
Siblings: the same with `ANY` nested in the array. A chain of `ALL` does so on 0.5.0 too.
"""

import threading
import time
import urllib.parse
from pathlib import Path

from cluster import http, up
from finding import CONTROL, conclude

MIB, ALLOWED_MIB, PATIENCE_S = 1 << 20, 2048, 20
SQL = "SELECT count(*) FROM t WHERE ok" + " = ANY(make_array(true))" * (2 if CONTROL else 30)

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    node, answers, peak = cluster.nodes[0], [], 0
    assert cluster.write("d", "t ok=true 1") == 204
    url = f"{node.url}/api/v3/query_sql?{urllib.parse.urlencode({'db': 'd', 'q': SQL})}"
    asking = threading.Thread(target=lambda: answers.append(http(url, cluster.token, seconds=PATIENCE_S)[0]), daemon=True)
    began = time.monotonic()
    asking.start()
    while asking.is_alive() and peak <= ALLOWED_MIB:
        peak = max(peak, int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * 4096 // MIB)
        time.sleep(0.05)
    status, took = answers[0] if answers else 0, time.monotonic() - began
conclude(status not in (200, 400) or peak > ALLOWED_MIB, f"status {status} after {took:.1f} s, with the node at {peak} MiB")
