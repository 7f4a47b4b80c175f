#!/usr/bin/env python3
"""clients.py SECONDS_FILE STEP [FROM [TO]]: what the clients saw in each STEP seconds. FROM and TO are Unix times, or count back from the end."""

import json
import re
import sys
from collections import Counter

KINDS = ["write", "storm_write", "latest", "site"]


def quantile(bins: Counter[int], share: float) -> float:
    left = sum(bins.values()) * share
    for number in sorted(bins):
        left -= bins[number]
        if left <= 0:
            return 1.05**number / 1000
    return 0


with open(sys.argv[1]) as file:
    lines = [json.loads(it) for it in file if it.endswith("\n")]
step, given = int(sys.argv[2]), [float(it) for it in sys.argv[3:]]
begin, end = (
    it + lines[-1]["unix_time"] * (it < 0) for it in [*given, *[0, 2e9][len(given) :]]
)
lines = [it for it in lines if begin < it["unix_time"] <= end]
print(
    "until, million points/s, failed, wrong; p50/p99/most in ms of",
    *KINDS,
    "and lateness",
)
for at in range(0, len(lines), step):
    some, shown = lines[at : at + step], []
    for kind in [*KINDS, ""]:
        bins = Counter[int]()
        for line in some:
            found = line["latency"].get(kind) if kind else line["lateness"]
            bins.update({int(k): v for k, v in (found or {"bins": {}})["bins"].items()})
        shown.append("/".join(f"{quantile(bins, it):.0f}" for it in (0.5, 0.99, 1)))
    points, failed, wrong = (
        sum(it[key] for it in some) for key in ("points", "failures", "wrong")
    )
    print(
        f"{some[-1]['unix_time']:.0f} {points / len(some) / 1e6:.1f}",
        failed,
        wrong,
        *shown,
    )
reasons = Counter[str]()
for line in lines:
    for reason, times in line["reasons"].items():
        reasons[re.sub(r"http://\S+", "", reason)[:150]] += times
for reason, times in reasons.most_common(8):
    print(times, reason)
