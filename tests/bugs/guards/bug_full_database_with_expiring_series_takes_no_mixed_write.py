"""In a large database that is at its limit of series, of which some expire, requests with one new series keep getting 503, with their sound rows.

A count of 2 s fails about every second one. While counts take over 4 s none gets through, so a sender that repeats a 503, as Telegraf does, saves nothing.

Kind: outage
Promise: E14 ("A line that would pass a limit gets a 400 that names it, and the other lines are saved. Existing series and columns go on taking
    rows"). docs/operate/senders.md allows 503 "while it is not known whether there is room", which here never ends.
Takes: plain use, with so many series that a count takes over a second
Shows: always. 0.9.0 answers 400 at once, and saves the other lines.
Trigger: A database keeps its rows for an hour, and has millions of series and a limit of half as many. The last row of one further series expires each
    second, as those of retired devices do. A request has a row of an existing series and one of a new series. It is sent until the new limit's
    counts are over, and then ten times more. In the control nothing expires.
Expected: 400 for the new series, and the other row is saved. Millions of series are known to stay for an hour, so there can be no room.
Cause: crates/limits/src/series/census.rs, `take`, gives the whole book the life of its shortest series, which is nothing if one ends within a minute.
    So `Ledger::doubt` wants a census that began after the request was sent. With the keeper's rest before it, that ends after the request's deadline,
    and is too early for the next try.
Fix: keep the count of each slice, and refuse if the series that are sure to last fill the limit. Else let a census that began within the last few
    counts' time do for expiry, which no order has announced.
Siblings: a keeper whose fellow runs 0.9.0 also wants a census for each refusal (`tell_previous`), and so does one whose fellow is silent.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from guards_rig import call, order, save

HOUR, STEP, SLOW_COUNT_SECONDS, TRIES = 3600, 4_000_000, 1.8, 10


def send() -> int:
    return call(node.url, cluster.token, "POST", "/api/v3/write_lp?db=plant", "t,id=0 v=2\nt,id=new v=2")[0]


with up("--nodes", "1", "--", "--memory", "3GiB", "--threads", "1") as cluster:
    order(cluster, "database", "create", "plant")
    order(cluster, "database", "retain", "plant", "1h")
    node, series, took = cluster.nodes[0], 0, 0.0
    while took < SLOW_COUNT_SECONDS and series < 5 * STEP:
        order(cluster, "database", "limit", "plant", "--series", "none")
        for first in range(series, series := series + STEP, 50_000):
            save(cluster, "plant", "\n".join(f"t,id={at} v=1" for at in range(first, first + 50_000)))
        if not CONTROL:
            oldest = int(time.time()) - HOUR
            save(cluster, "plant", "\n".join(f"t,id=retired{at} v=1 {(oldest + at) * 10**9}" for at in range(30, 600)))
        assert call(node.url, cluster.token, "POST", "/api/node/flush", seconds=120)[0] < 300
        # The first may wait for two counts.
        for limit in (series // 3, series // 2):
            began = time.monotonic()
            order(cluster, "database", "limit", "plant", "--series", str(limit))
            took = time.monotonic() - began
    # A keeper rests for four counts' time after each, and a new limit needs two.
    deadline = time.monotonic() + 30 + 15 * took
    while (send() != 400 or time.monotonic() < began + 10 + 10 * took) and time.monotonic() < deadline:
        time.sleep(0.2)
    statuses = [send() for _ in range(TRIES)]
conclude(statuses.count(503) > 1, f"{series} series take {took:.1f} s to count, and the requests got {statuses}")
