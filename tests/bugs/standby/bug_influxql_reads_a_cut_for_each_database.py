"""An InfluxQL statement over two databases reads two cuts at a standby, if a cut comes between any two of its reads of the head.

Kind: wrong
Promise: "A query at the standby reads one cut" (docs/standby.md)
Takes: plain use
Shows: always, on 0.8.0
Trigger: Before the store answers any read of the head by one node, a row is written to each of two databases, and the standby's other node brings them over.
    The control has both tables in one database.
Cause: That of influxql_reads_two_cuts, which leaves the timing to chance.
"""

import itertools
import threading

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SMALL, influxql, need, site

OTHER, numbers, turn = "a" if CONTROL else "b", itertools.count(), threading.Lock()

with minio() as gateway, site(*SMALL, nodes=1) as east:
    direct = [word.replace(gateway.url, gateway.direct_url) for word in gateway.flags]
    with site(*SMALL, "--grace", "0s", number=1, flags=direct, of=east) as west:

        def next_cut() -> None:
            with turn:
                number = next(numbers)
                east.save("a", f"first v={number}i {number}")
                east.save(OTHER, f"second v={number}i {number}")
            while not (isinstance(rows := west.sql(OTHER, f"SELECT v FROM second WHERE v = {number}"), list) and rows):
                west.catch_up()

        def rule(request: Request) -> bytes:
            if (request.method, request.key) == ("GET", "site/head"):
                next_cut()
            return request.forward()

        next_cut()
        argv = west.nodes[1].entry["argv"]
        argv[argv.index("--store") + 1] = gateway.url
        west.nodes[1].stop()
        west.catch_up()
        west.nodes[1].start()
        west.await_ready()
        gateway.rule, answers = rule, []
        for _ in range(3):
            status, result = influxql(west, "a", f"SELECT max(v) FROM a..first, {OTHER}..second", node=1)
            if status == 200 and "series" in result:
                answers.append({series["name"]: series["values"][0][1] for series in result["series"]})
        gateway.rule = Request.forward
need(answers, f"an answer, and not {result}")
conclude(any(it["first"] - it["second"] not in (0, 1) for it in answers), f"the answers are {answers}")
