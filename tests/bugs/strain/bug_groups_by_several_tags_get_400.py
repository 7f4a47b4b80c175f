"""`increase` or `last_value` of very many groups gets 400 for memory if several tags are among the keys.

Kind: other
Promise: An "aggregate whose keys include a tag ... runs on a few of that key's values at a time" (docs/use/sql.md). This is part of R68
Takes: plain use
Shows: 3 runs of 3
Trigger: 2,000 devices at two sites have 100 channels each, with readings in three hours. They are grouped by all of these, on a node of 512 MiB.
    The control has one channel.
Cause: crates/sql/src/general/parts counted groups by the dividing tag alone, and took the first tag whose parts were even.
Siblings: bug_latest_readings_of_millions_get_400.py.
"""

from finding import CONTROL, conclude
from generate import ONE_NODE, SECOND, START, load, watched

DEVICES, CHANNELS, HOURS = 2000, 1 if CONTROL else 100, 3
SERIES = DEVICES * CHANNELS
TOTALS = {"increase(v)": SERIES * (HOURS - 1), "last_value(v ORDER BY time)": SERIES * sum(range(HOURS))}


def body(channel: int, hour: int) -> bytes:
    return "\n".join(f"m,id=m{number},ch=c{channel},site=s{number % 2} v={hour} {START + hour * 3600 * SECOND}" for number in range(DEVICES)).encode()


with watched(*ONE_NODE, serve="--memory 512MiB") as (cluster, _):
    load(cluster, "plant", (body(channel, hour) for hour in range(HOURS) for channel in range(CHANNELS)), writers=2)
    wrong = []
    for call, total in TOTALS.items():
        groups = f"SELECT site, id, ch, date_bin('1h', time), {call} AS x FROM m GROUP BY 1, 2, 3, 4"
        answer = cluster.query("plant", f"SELECT count(*) AS n, round(sum(x)) AS total FROM ({groups})")
        if answer != (200, [{"n": SERIES * HOURS, "total": total}]):
            wrong.append(f"{call} got {answer}")
conclude(bool(wrong), "; ".join(wrong) or "both were answered")
