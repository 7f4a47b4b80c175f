#!/usr/bin/env python3
"""shares.py FOLDER START SECONDS: where each process of the cluster in FOLDER spends its time, from the Unix second START.

Run it beside `windlass-load run --dir FOLDER --start-at START`. Figures are seconds a second, summed over threads or requests.
"""

import json
import re
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def threads(pid: int) -> Counter[str]:
    """The time on a core by the kind of thread, and the time waiting for one."""
    spent = Counter[str]()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            kind = re.sub(r"[-\d\n]+$", "", (task / "comm").read_text())
            running, waiting, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        spent.update({"cpu": running, f"cpu {kind}": running, "no core": waiting})
    return spent


def timers(url: str, token: str) -> Counter[str]:
    """The sums of the histograms of time, in nanoseconds."""
    request = urllib.request.Request(
        f"{url}/metrics", headers={"Authorization": f"Bearer {token}"}
    )
    text = OPENER.open(request).read().decode()
    sums = Counter[str]()
    for name, value in re.findall(
        r"^windlass_(\w+)_seconds_sum\S* (\S+)", text, re.MULTILINE
    ):
        sums[name] += int(float(value) * 1e9)
    return sums


def reading(process: dict[str, Any], token: str) -> Counter[str]:
    is_node = process["role"] == "node"
    spent = threads(process["pid"])
    return spent + timers(process["url"], token) if is_node else spent


def disks() -> Counter[str]:
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    totals = Counter[str]()
    for row in (it for it in rows if re.fullmatch(r"[sv]d.|nvme\dn\d", it[2])):
        totals.update(written=int(row[9]) * 512, busy=int(row[12]) * 10**6)
    return totals


def main(folder: str, start: float, seconds: float) -> None:
    time.sleep(start - time.time())
    cluster = json.loads(Path(folder, "cluster.json").read_text())

    def read_all() -> dict[str, Counter[str]]:
        each = cluster["processes"]
        return {it["name"]: reading(it, cluster["token"]) for it in each} | {
            "disks (GB written)": disks()
        }

    before = read_all()
    time.sleep(max(0, start + seconds - time.time()))
    spent = {name: after - before[name] for name, after in read_all().items()}
    for role in "node", "store":
        names = (it["name"] for it in cluster["processes"] if it["role"] == role)
        spent[f"all {role}s"] = sum((spent[it] for it in names), Counter[str]())
    for name, times in spent.items():
        rates = {key: it / 1e9 / seconds for key, it in times.items()}
        shown = (f"{key} {it:.2f}" for key, it in rates.items() if it >= 0.005)
        print(f"{name}: {', '.join(shown)}")


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]))
