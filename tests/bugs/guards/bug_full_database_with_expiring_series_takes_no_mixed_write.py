"""In a large database that is at its limit of series, of which some expire, a request with one new series gets 503 however often it is sent.

So the rows of its existing series are never saved, and a sender that repeats a 503, as Telegraf does, saves nothing from then on.

Kind: outage
Promise: E14 ("A line that would pass a limit gets a 400 that names it, and the other lines are saved. Existing series and columns go on taking
    rows"). docs/operate/senders.md allows 503 "while it is not known whether there is room", which here is for good.
Takes: plain use, with so many series that a count takes longer than a write may wait
Shows: always. 0.9.0 answers 400 at once, and saves the other lines.
Trigger: A database keeps its rows for an hour, and has millions of series and a limit of half as many. The last row of one further series expires each
    second, as those of retired devices do. A request has a row of an existing series and one of a new series. In the control nothing expires,
    and the request gets 503 only until the second count has ended.
Expected: 400 for the new series, and the other row is saved. Millions of series are known to stay for an hour, so there can be no room.
Cause: crates/limits/src/series/census.rs, `take`, gives the whole book the life of its shortest series, which is nothing if one ends within a minute.
    So `Ledger::doubt` wants a census that began after the request was sent. That ends after the request's deadline, and is too early for the next try.
Fix: keep the count of each slice, and refuse if the series that are sure to last fill the limit. Else let a census that began within the last few
    counts' time do for expiry, which no order has announced.
Siblings: a keeper whose fellow runs 0.9.0 also wants a census for each refusal (`tell_previous`), and so does one whose fellow is silent.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from guards_rig import call, order, save

HOUR, STEP, SLOW_COUNT_SECONDS = 3600, 1_000_000, 5
# A keeper rests for four counts' time after each, so this is time for three.
PATIENCE_IN_COUNTS = 15

with up("--nodes", "1", "--", "--memory", "3GiB", "--threads", "1") as cluster:
    order(cluster, "database", "create", "plant")
    order(cluster, "database", "retain", "plant", "1h")
    series, took = 0, 0.0
    while took < SLOW_COUNT_SECONDS and series < 12 * STEP:
        order(cluster, "database", "limit", "plant", "--series", "none")
        for first in range(series, series := series + STEP, 50_000):
            save(cluster, "plant", "\n".join(f"t,id={at} v=1" for at in range(first, first + 50_000)))
        if not CONTROL:
            oldest = int(time.time()) - HOUR
            save(cluster, "plant", "\n".join(f"t,id=retired{at} v=1 {(oldest + at) * 10**9}" for at in range(30, 600)))
        began = time.monotonic()
        order(cluster, "database", "limit", "plant", "--series", str(series // 2))
        took = time.monotonic() - began
    began, statuses, node = time.monotonic(), [], cluster.nodes[0]
    while 400 not in statuses and time.monotonic() - began < PATIENCE_IN_COUNTS * took:
        statuses.append(call(node.url, cluster.token, "POST", "/api/v3/write_lp?db=plant", "t,id=0 v=2\nt,id=new v=2")[0])
    waited = time.monotonic() - began
    saved = cluster.query("plant", "SELECT count(*) AS n FROM t WHERE id = '0' AND v = 2")[1][0]["n"]
conclude(not saved, f"{series} series take {took:.1f} s to count; in {waited:.0f} s the request got {statuses}, and {saved} rows of it were saved")
