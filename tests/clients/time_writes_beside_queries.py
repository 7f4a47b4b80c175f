"""Times one-line writes while heavy queries take every core, on a cluster of its own.

WINDLASS_BINARY=target/release/windlass python tests/clients/time_writes_beside_queries.py
"""

import threading
import time
from collections import Counter

from local_cluster import Cluster, started
from time_interfaces import DB, load

HEAVY = "SELECT id, median(f0 * f1), stddev(sin(f2)) FROM t GROUP BY id"
QUERIES_AT_ONCE = 24
SECONDS = 10


def write_times(cluster: Cluster) -> str:
    times, end = [], time.monotonic() + SECONDS
    while (start := time.monotonic()) < end:
        cluster.write(DB, "probe v=1")
        times.append(1000 * (time.monotonic() - start))
    times.sort()
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, slowest {times[-1]:.1f} ms"


def main() -> None:
    with started() as cluster:
        load(cluster)
        print(f"alone: {write_times(cluster)}")
        stop, outcomes = threading.Event(), Counter[bytes]()

        def query() -> None:
            while not stop.is_set():
                reply = cluster.sql(DB, HEAVY)
                outcomes[b"answered" if reply.status == 200 else reply.body] += 1

        threads = [threading.Thread(target=query) for _ in range(QUERIES_AT_ONCE)]
        for thread in threads:
            thread.start()
        print(f"beside {QUERIES_AT_ONCE} heavy queries: {write_times(cluster)}")
        stop.set()
        for thread in threads:
            thread.join()
        for outcome, count in outcomes.most_common():
            print(count, outcome.decode())


if __name__ == "__main__":
    main()
