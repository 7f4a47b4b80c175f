#!/usr/bin/env python3
"""Times each feature of docs/use/historian.md on three nodes of $WINDLASS_BINARY, for one device's hour and for all rows.

usage: time_historian.py [DEVICES [READINGS]]    ten seconds apart; 200 and 20000 by default
"""

import statistics
import sys
import time
from datetime import UTC, datetime

from local_cluster import START_NS, Cluster, started

RUNS = 5
STEP = 10
HOURLY = (
    "SELECT id, date_bin(interval '1 hour', time), {} FROM t WHERE ROWS GROUP BY 1, 2"
)
GAP = "max_gap => interval '10 minutes'"
FILLED = HOURLY.replace("date_bin", "date_bin_gapfill")
AS_OF = "SELECT avg(kw - wind) FROM (SELECT * FROM t WHERE ROWS) t ASOF JOIN mast m MATCH_CONDITION (t.time >= m.time)"
QUERIES = {
    "avg, for comparison": HOURLY.format("avg(kw)"),
    "increase": HOURLY.format("increase(kwh)"),
    "increase, with restarts": HOURLY.format("increase(pulses)"),
    "increase, with restarts, no buckets": "SELECT id, increase(pulses) FROM t WHERE ROWS GROUP BY id",
    "integral": HOURLY.format("integral(kw)"),
    "integral of a formula": HOURLY.format("integral(kw / 1000)"),
    "integral with max_gap": HOURLY.format(f"integral(kw, {GAP})"),
    "step of a noisy value": HOURLY.format("time_weighted_avg(kw, method => 'step')"),
    "duration_in": HOURLY.format("duration_in(state, 'stop')"),
    "locf": FILLED.format("locf(avg(kw))"),
    "locf with max_gap": FILLED.format(f"locf(avg(kw), {GAP})"),
    "ASOF": AS_OF,
    "ASOF with TOLERANCE": AS_OF + " TOLERANCE interval '5 minutes'",
    "latest": "SELECT * FROM latest('t') WHERE DEVICES",
    "latest by field": "SELECT id, field, value, time FROM latest('t') WHERE DEVICES",
}


def stamp(reading: int) -> str:
    at = datetime.fromtimestamp(START_NS // 10**9 + reading * STEP, UTC)
    return at.strftime("'%Y-%m-%dT%H:%M:%SZ'")


def load(cluster: Cluster, devices: int, readings: int) -> None:
    """Each device stops, and its pulses begin again, about twice a day."""
    per_body = max(50_000 // devices, 1)
    for first in range(0, readings, per_body):
        lines = []
        for n in range(first, min(first + per_body, readings)):
            at = START_NS + n * STEP * 10**9
            lines += [f"mast wind={n % 17} {at}"] if n % 60 == 0 else []
            for device in range(devices):
                phase = (n + device * 997) % 4001
                state = "stop" if phase < 100 else "run"
                fields = f'kw={(n * 7919 + device) % 2000},kwh={n * 3},pulses={phase}i,state="{state}"'
                lines.append(f"t,id=d{device} {fields} {at}")
        cluster.write("db", "\n".join(lines))
    cluster.on_every_node("/api/node/flush")


def milliseconds(cluster: Cluster, sql: str) -> str:
    times = []
    for _ in range(RUNS):
        began = time.perf_counter()
        if (status := cluster.sql("db", sql, "csv").status) != 200:
            return f"gets {status}"
        times.append(time.perf_counter() - began)
    return f"{statistics.median(times) * 1000:.1f}"


def main(devices: int = 200, readings: int = 20_000) -> None:
    middle, tenth = readings // 2, readings // 10
    sizes = [
        ("id = 'd1'", f"time >= {stamp(middle)} AND time < {stamp(middle + 360)}"),
        ("true", f"time >= {stamp(tenth)} AND time < {stamp(readings - tenth)}"),
    ]
    with started() as cluster:
        load(cluster, devices, readings)
        print("| Query | One device's hour, ms | The fleet, ms |\n|---|---|---|")
        for name, sql in QUERIES.items():
            each = (
                sql.replace("ROWS", f"DEVICES AND {during}").replace("DEVICES", which)
                for which, during in sizes
            )
            print(
                f"| {name} | {' | '.join(milliseconds(cluster, it) for it in each)} |",
                flush=True,
            )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
