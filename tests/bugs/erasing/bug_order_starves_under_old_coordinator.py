"""While an earlier release coordinates on a slow store, orders that are given beside a storm of new columns get 504.

Kind: outage
Promise: P7
Takes: a slow store, while releases are mixed
Shows: nearly always, in a minute or two
Trigger: a put takes about 150 ms. A node of 0.6.0 coordinates, and twelve writers add a column with each line. Each of three nodes of this release is
    given one retention after another, for a table of its own. In the control every node is of this release.
Expected: no request fails, as in the control.
Got: sooner or later one gets 504.
Cause: crates/log/src/route.rs, `route_in`. The asked node puts the entry itself, and must win the put against the busy coordinator and the other guests
    within the order's 4 s. Nothing gives it a turn.
Siblings: bug_order_follows_new_name_under_old_coordinator.py
"""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Process, previous, product, up
from finding import CONTROL, conclude
from network import call, coordinator, save, write
from proxy import Request, minio

FIRST, PUT_SECONDS = product() if CONTROL else previous(), 0.15
# An order fails in about every second one. The first failure ends the run.
MINUTES = 8
ended, answers = threading.Event(), []


def slowly(request: Request) -> bytes:
    half = PUT_SECONDS * random.uniform(0.7, 1.5) / (2 if request.method == "PUT" else 4)
    time.sleep(half)
    reply = request.forward()
    time.sleep(half)
    return reply


def add_columns(writer: int) -> None:
    for n in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
        write(cluster, cluster.nodes[writer % 4], "storm", f"s{writer} c{n}=1 1")


def give_orders(node: Process) -> None:
    for days in itertools.takewhile(lambda _: not ended.is_set(), itertools.count(9000, -1)):
        began, body = time.monotonic(), {"db": node.entry["name"], "table": "t", "retention_period": f"{days}d"}
        status, text = call(cluster, node, "PUT", "/api/v3/configure/table", body, 60)
        answers.append((status, text, time.monotonic() - began))
        if status != 200:
            ended.set()


with minio() as proxy, up("--nodes", "4", *proxy.flags, "--", "--grace", "0s", "--threads", "2", "--memory", "1GiB", binary=FIRST) as cluster:
    old = coordinator(cluster)
    new = [node for node in cluster.nodes if node is not old]
    for node in new:
        node.restart(product())
    for node in new:
        save(cluster, node, node.entry["name"], "t v=1")
    proxy.rule = slowly
    with ThreadPoolExecutor(15) as pool:
        work = [pool.submit(add_columns, n) for n in range(12)] + [pool.submit(give_orders, node) for node in new]
        ended.wait(MINUTES * 60)
        ended.set()
    for each in work:
        each.result()

failed = [answer[:2] for answer in answers if answer[0] != 200]
conclude(bool(failed), f"{len(failed)} of {len(answers)} orders failed, and the slowest took {max(it[2] for it in answers):.1f} s: {failed[:1]}")
