#!/usr/bin/env python3
"""sampler.py PID METRICS_URL: until that process ends, five JSON lines a second on it and its machine. Every tenth has the metrics that changed."""

import json
import os
import sys
import time
import urllib.request
from itertools import count
from pathlib import Path

process, url = Path("/proc", sys.argv[1]), sys.argv[2]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
opener.addheaders = [("Authorization", "Bearer " + os.environ["WINDLASS_TOKEN"])]
known: dict[str, float] = {}


def changed_metrics() -> dict[str, float]:
    try:
        rows = opener.open(url, timeout=0.15).read().decode().splitlines()
    except OSError:
        return {}
    pairs = (
        it[9:].rsplit(" ", 1) for it in rows if it[:1] == "w" and "_bucket" not in it
    )
    now = {name: round(float(value), 3) for name, value in pairs}
    changed = {name: it for name, it in now.items() if it != known.get(name, 0)}
    known.update(changed)
    return changed


for turn in count(os.getpid()):
    stat = (process / "stat").read_text().rpartition(")")[2].split()
    if stat[0] == "Z":
        break
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    line = {
        "time": round(time.time(), 2),
        "pid": process.name,
        # In hundredths of a second: user, nice, system, idle, iowait, irq, softirq, stolen.
        "machine": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
        "process": [int(stat[11]), int(stat[12])],
        # In milliseconds: the event loop ran, and it waited for a core.
        "loop": [
            int(it) // 10**6 for it in (process / "schedstat").read_text().split()[:2]
        ],
        "disk": sum(
            int(it[12]) for it in disks if it[2].startswith(("vd", "nvme", "sd"))
        ),
        "metrics": changed_metrics() if turn % 10 == 0 else {},
    }
    print(json.dumps(line, separators=(",", ":")), flush=True)
    time.sleep(0.2 - time.time() % 0.2)
