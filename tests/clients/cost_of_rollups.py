"""Runs the mix with or without a ten-minute rollup of every database, and prints the CPU time and the bytes stored.

    WINDLASS_BINARY=target/release/windlass python tests/clients/cost_of_rollups.py with|without FLAGS OF `windlass-load mix`

A run must last well over ten minutes for its CPU time to include the rolling up. `windlass-load` lies beside the binary.
"""

import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from local_cluster import Cluster, started

QUIET_S = 15


def cpu_seconds(cluster: Cluster) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in cluster.pids)
    return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")


def databases(cluster: Cluster) -> list[str]:
    listed = cluster.call("GET", "/api/v3/configure/database?format=json").json()
    return [row["iox::database"] for row in listed]


def stored(cluster: Cluster) -> Counter[str]:
    sql = "SELECT coalesce(rollup, 'raw') AS kind, sum(bytes) AS bytes FROM system.segments GROUP BY 1"
    sizes: Counter[str] = Counter()
    for db in databases(cluster):
        sizes.update({it["kind"]: it["bytes"] for it in cluster.sql(db, sql).json()})
    return sizes


def settled(cluster: Cluster) -> Counter[str]:
    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")
    seen: Counter[str] = Counter()
    while (now := stored(cluster)) != seen:
        seen = now
        time.sleep(QUIET_S)
    return seen


def main() -> None:
    mode, *flags = sys.argv[1:]
    with started() as cluster:
        load = Path(os.environ["WINDLASS_BINARY"]).with_name("windlass-load")
        mix = [str(load), "mix", "--url", ",".join(cluster.urls), *flags]
        mix += ["--token", cluster.token, "--seed", "1"]
        mix += ["--origin", str(int(time.time()))]
        subprocess.run([*mix, "--preload-only"], check=True)
        for db in databases(cluster) if mode == "with" else []:
            target = "/api/v3/configure/rollup"
            cluster.configure("POST", target, db=db, name="ten", every="10min")
        print(f"bytes of the history: {dict(settled(cluster))}", flush=True)

        before = cpu_seconds(cluster)
        subprocess.run([*mix, "--skip-preload"], check=False)
        print(f"CPU of nodes and store: {cpu_seconds(cluster) - before:.1f} s")
        print(f"bytes after the run: {dict(stored(cluster))}", flush=True)
        print(f"bytes once compacted: {dict(settled(cluster))}", flush=True)


if __name__ == "__main__":
    main()
