"""An InfluxQL statement over two databases reads two cuts at a standby, if a cut comes between any two of its reads of the head.

Kind: wrong
Promise: "A query at the standby reads one cut" (docs/operate/standby.md)
Takes: plain use
Shows: always, on 0.8.0
Trigger: While one node is paused, the standby's other node brings over cuts with a further row in each of two databases. The store then gives the first node
    the next of those heads at each read. The control has both tables in one database.
Cause: That of influxql_reads_two_cuts, which leaves the timing to chance.
"""

import signal
import threading

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SMALL, influxql, need, site

OTHER, reads, heads, is_over = "a" if CONTROL else "b", [], [], threading.Event()


def rule(request: Request) -> bytes:
    if (request.method, request.key) == ("GET", "site/head"):
        reads.append(request)
        if heads:
            return heads.pop(0)
    elif request.key == "site/head" and heads:
        # Or its tries to take its seat again would use them up.
        is_over.wait(60)
    return request.forward()


with minio() as gateway, site(*SMALL, "--flush-interval", "1h", nodes=1) as east:
    direct, gateway.rule = [word.replace(gateway.url, gateway.direct_url) for word in gateway.flags], rule
    with site(*SMALL, "--grace", "0s", number=1, flags=direct, of=east) as west:
        reader = west.nodes[1]
        reader.entry["argv"][reader.entry["argv"].index("--store") + 1] = gateway.url
        reader.restart()
        reader.send(signal.SIGSTOP)
        wait_for("the pause", lambda: reader.stat()[0] == "T")
        recorded = []
        for number in range(16):
            east.save("a", f"first v={number}i {number}")
            east.save(OTHER, f"second v={number}i {number}")
            west.catch_up()
            recorded.append(reads[0].forward())
        heads.extend(recorded)
        reader.send(signal.SIGCONT)
        answers = []
        while heads and not answers:
            status, result = influxql(west, "a", f"SELECT max(v) FROM a..first, {OTHER}..second", node=1)
            answers = [series["values"][0][1] for series in result.get("series", [])] if status == 200 else []
        is_over.set()
need(len(answers) == 2 and min(answers) < number, f"an answer from before the last cut, and not {result}")
conclude(answers[0] != answers[1], f"the two tables end at {answers}")
