"""Once the raw rows are gone, a subquery of a rollup silently lacks the days that its range cuts, so the peak of the range is another day's.

Kind: wrong
Promise: Q77: "No bucket is left out under a subquery, a window, a join, `cumulative_sum` or InfluxQL's `integral`: those get 400" (docs/use/rollups.md)
Takes: plain use
Shows: 3 of 3
Trigger: Three days have expired under a rollup of ten minutes, with the peak at noon on the first. A query picks the highest of the daily peaks
    from 01:00:07 on that day, and another those over a limit. The control begins at 01:00:00.
Cause: crates/sql/src/general/ragged.rs:22-26 looks for a chart through subqueries, conditions, sorts and limits, though those choose among the rows.
Siblings: `ORDER BY max(kw) DESC LIMIT 1` without a subquery. By the code, `HAVING`, a view, and INSERT ... SELECT, which saves the rest.
"""

import json
import time
from datetime import UTC, datetime

from cluster import http
from finding import CONTROL
from rig import DB, one_node, report, save, send, sql

DAY = 86_400
THEN = int(time.time()) // DAY * DAY - 60 * DAY


def daily(start: int) -> str:
    since = datetime.fromtimestamp(THEN + start, UTC).isoformat()
    return f"SELECT date_bin(interval '1 day', time) AS day, max(kw) AS peak FROM ten.turbine WHERE time >= '{since}' GROUP BY 1"


with one_node() as cluster:
    save(cluster, *(f"turbine,id=WT1 kw={900 if minute == 720 else 5} {THEN + 60 * minute}" for minute in range(3 * 1440)))
    cluster.command("rollup", "create", "--db", DB, "ten", "--every", "10min").check_returncode()
    cluster.command("database", "retain", DB, "30d", "--now").check_returncode()
    deadline = time.monotonic() + 200
    while len(sql(cluster, daily(3607))) != 2:
        assert time.monotonic() < deadline, "the raw rows were not destroyed"
        for chore in ("flush", "compact"):
            http(f"{cluster.nodes[0].url}/api/node/{chore}", cluster.token, b"", 60)
        time.sleep(1)
    days, faults = daily(3600 if CONTROL else 3607), {}
    for name, query in {
        "the highest": f"SELECT peak FROM ({days}) AS days ORDER BY peak DESC LIMIT 1",
        "those over a limit": f"WITH days AS ({days}) SELECT peak FROM days WHERE peak > 100",
    }.items():
        status, said = send(cluster, query)
        assert status == 200 or not CONTROL, said
        faults[name] = "" if status == 400 or json.loads(said) == [{"peak": 900}] else f"{said} for 900"
report(faults)
