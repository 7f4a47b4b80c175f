"""`median` or `stddev` of very many groups by several tags takes several times as long as it did, and so can pass the time limit.

Kind: outage
Promise: what was answered rightly stays answered
Takes: plain use
Shows: every run, since the fix of bug_groups_by_several_tags_get_400.py. 0.8.0 does not have it
Trigger: 20,000 devices have 40 channels each, with readings in two hours, on a node of 512 MiB. A median for each gets 2.5 times as long as a
    count of distinct values took. They used to take equally long. The control has a mean in its place.
Cause: crates/sql/src/general/parts/sizes.rs counts by all tags wherever states are large, also if they could go on in files. That seems to make
    many parts, each with a range of the tag that every series is tested against.
Siblings: With 100 channels and 768 MiB, `stddev` was answered in 29 s, and now gets 400 after 120 s.
"""

import time

from finding import CONTROL, conclude
from generate import ONE_NODE, SECOND, START, load, watched
from rig import Lone, need

DEVICES, CHANNELS, HOURS = 20_000, 40, 2
QUERY = "SELECT count(x) AS n FROM (SELECT site, id, ch, date_bin('1h', time), {} AS x FROM m GROUP BY 1, 2, 3, 4)".format
GROUPS = str(DEVICES * CHANNELS * HOURS)


def body(channel: int, hour: int) -> bytes:
    return "\n".join(f"m,id=m{number},ch=c{channel},site=s{number % 2} v={hour} {START + hour * 3600 * SECOND}" for number in range(DEVICES)).encode()


with watched(*ONE_NODE, serve="--memory 512MiB") as (cluster, watchdog):
    node = Lone(cluster, watchdog)
    load(cluster, "plant", (body(channel, hour) for hour in range(HOURS) for channel in range(CHANNELS)), writers=2)
    # A load that ends with the memory for unflushed rows full has the next slow query broken off.
    node.flush()
    began = time.monotonic()
    status, text = node.sql(QUERY("count(DISTINCT v)"), seconds=120)
    usual = time.monotonic() - began
    need(status == 200 and GROUPS in text, f"the count got {status} {text}")
    status, text = node.sql(QUERY("avg(v)" if CONTROL else "median(v)"), seconds=2.5 * usual)
    took = time.monotonic() - began - usual
conclude(status != 200 or GROUPS not in text, f"the count took {usual:.0f} s; the other query got {status} {text} after {took:.0f} s")
