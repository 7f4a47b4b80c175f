"""Counts the scans of a device's query while a busy database changes its order, and checks every answer.

WINDLASS_BINARY=target/release/windlass python tests/clients/time_partitions.py

The database is first split by hash. From release 0.8.0 on it is then left to pick its tag.
Releases up to 0.7.0 count no scans.
"""

import json
import os
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import START_NS, Cluster, started

DB, NODES, SITES, FIELDS, CLIENTS, SECONDS = "plant", 6, 300, 10, 3, 6
PARTITION = "/api/v3/configure/database/partition"
# Sites are of very uneven sizes.
DEVICES = [range(8 + 400 // (1 + site)) for site in range(SITES)]


class Clients:
    """Each overwrites one of its own sites' readings, and then asks for some of them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stop = cluster, threading.Event()
        self.writes: list[float] = []
        self.queries: list[float] = []

    def run(self, client: int) -> None:
        while not self.stop.wait(0.01):
            site = random.randrange(client, SITES, CLIENTS)
            value, at = random.randrange(10**6), START_NS + random.randrange(5) * 10**9
            fields = ",".join(f"f{field}={value}i" for field in range(FIELDS))
            lines = "\n".join(
                f"t,device=d{site}-{it},site=s{site} {fields} {at}"
                for it in DEVICES[site]
            )
            start = time.monotonic()
            self.cluster.write(DB, lines)
            self.writes.append(time.monotonic() - start)
            for device in random.sample(DEVICES[site], 4):
                query = f"SELECT f0 FROM t WHERE device = 'd{site}-{device}' AND time = to_timestamp_nanos({at})"
                start = time.monotonic()
                assert self.cluster.sql(DB, query).json() == [{"f0": value}], query
                self.queries.append(time.monotonic() - start)

    def counts(self) -> tuple[float, float]:
        """The scans so far, and the CPU seconds of all processes."""
        pages = b"".join(
            self.cluster.call("GET", "/metrics", url=url).body
            for url in self.cluster.urls
        )
        scans = re.findall(rb"^windlass_shard_scans_total (\S+)", pages, re.MULTILINE)
        stats = [
            Path(f"/proc/{pid}/stat").read_text().split() for pid in self.cluster.pids
        ]
        ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
        return sum(map(float, scans)), ticks / os.sysconf("SC_CLK_TCK")

    def measure(self, name: str) -> None:
        slowest = f"on the way there, slowest write {1e3 * max(self.writes):.0f} ms and query {1e3 * max(self.queries):.0f} ms"
        before, self.queries = self.counts(), []
        time.sleep(SECONDS)
        times, after = sorted(self.queries), self.counts()
        scans, cpu = ((b - a) / len(times) for a, b in zip(before, after, strict=True))
        print(
            f"{name}: {shards(self.cluster)} shards, {scans:.2f} scans and {1e6 * cpu:.0f} µs of CPU a query, "
            f"median {1e3 * times[len(times) // 2]:.1f} ms; {slowest}",
            flush=True,
        )
        self.writes, self.queries = [], []


def shards(cluster: Cluster) -> int:
    return len(cluster.sql(DB, "SELECT shard FROM system.shards").json())


def wait_for_tags(cluster: Cluster, tags: list[str] | None) -> None:
    deadline = time.monotonic() + 30
    while True:
        (row,) = cluster.call("GET", "/api/v3/configure/database").json()
        if row.get("partition_tags") == tags and shards(cluster) > 1:
            return time.sleep(3)
        assert time.monotonic() < deadline, row
        time.sleep(0.5)


def main() -> None:
    flags = ["--split-above=1000", "--balance-interval=2s"]
    with started(*flags, nodes=NODES) as cluster, ThreadPoolExecutor() as pool:
        cluster.configure("POST", "/api/v3/configure/database", db=DB)
        by_hash = json.dumps({"db": DB, "tag": ""}).encode()
        has_orders = cluster.call("PUT", PARTITION, by_hash).status == 200
        clients = Clients(cluster)
        running = [pool.submit(clients.run, client) for client in range(CLIENTS)]
        try:
            wait_for_tags(cluster, None)
            clients.measure("by hash")
            if has_orders:
                cluster.configure("PUT", PARTITION, db=DB)
                wait_for_tags(cluster, ["device"])
                clients.measure("by device")
        finally:
            clients.stop.set()
            for client in running:
                client.result()


if __name__ == "__main__":
    main()
