"""Times a device's month and a site's year: from raw rows, from a rollup, and once only the rollup is left.

    WINDLASS_BINARY=target/release/windlass python tests/clients/time_rollups.py [TURBINES]

The site has a year of readings a minute apart, and one more device has a month of readings a second apart.
"""

import http.client
import random
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode, urlsplit

from local_cluster import Cluster, started

DAY = 86_400
# 2025-01-01T00:00:00Z
START = 1_735_689_600
LINES_PER_REQUEST = 50_000
YEAR = "time >= '2025-01-01' AND time < '2026-01-01'"
MONTH = "time >= '2025-03-01' AND time < '2025-03-31'"
QUERIES = {
    "a device's month, by hour": f"SELECT date_bin(interval '1 hour', time) AS t, avg(kw) AS kw, max(wind) AS wind FROM TABLE WHERE id = 'fast' AND {MONTH} GROUP BY 1 ORDER BY 1",
    "a device's month, by ten minutes": f"SELECT date_bin(interval '10 minutes', time) AS t, avg(kw) AS kw, min(kw) AS low, max(kw) AS high FROM TABLE WHERE id = 'fast' AND {MONTH} GROUP BY 1 ORDER BY 1",
    "a device's month, increase and stddev by day": f"SELECT date_bin(interval '1 day', time), increase(kwh), stddev(kw) FROM TABLE WHERE id = 'fast' AND {MONTH} GROUP BY 1 ORDER BY 1",
    "a site's year, by day": f"SELECT date_bin(interval '1 day', time) AS t, avg(kw) AS kw FROM TABLE WHERE site = 'north' AND {YEAR} GROUP BY 1 ORDER BY 1",
    "a site's year, by turbine": f"SELECT id, count(*) AS n, avg(kw) AS kw, max(wind) AS wind FROM TABLE WHERE site = 'north' AND {YEAR} GROUP BY 1 ORDER BY 1",
    "a site's year, increase by turbine and month": f"SELECT id, date_trunc('month', time), increase(kwh) FROM TABLE WHERE site = 'north' AND {YEAR} GROUP BY 1, 2 ORDER BY 1, 2",
}


def bodies(series: list[str], seconds: range) -> Iterator[bytes]:
    """Each series walks through a cycle whose length no bucket divides."""
    pick, blocks = random.Random(1), []
    walks = [[pick.randint(0, 300_000), pick.randint(0, 250)] for _ in series]
    for step in range(1009):
        for walk in walks:
            walk[:] = [walk[0] + pick.randint(-50, 50), walk[1] + pick.randint(-3, 3)]
        lines = (
            f"turbine,{tags} kw={kw / 100},wind={wind / 10},kwh={step * 7}i @\n"
            for tags, (kw, wind) in zip(series, walks, strict=True)
        )
        blocks.append("".join(lines).encode())
    per_request = LINES_PER_REQUEST // len(series)
    for first in range(0, len(seconds), per_request):
        some = enumerate(seconds[first : first + per_request], first)
        yield b"".join(
            blocks[n % len(blocks)].replace(b"@", b"%d" % at) for n, at in some
        )


def load(cluster: Cluster, requests: Iterator[bytes]) -> None:
    def send(body: bytes) -> None:
        while (
            cluster.call("POST", "/api/v3/write_lp?db=plant&precision=s", body).status
            != 204
        ):
            time.sleep(0.2)

    with ThreadPoolExecutor(4) as pool:
        while some := [body for _, body in zip(range(16), requests, strict=False)]:
            list(pool.map(send, some))


def time_queries(cluster: Cluster, table: str, stage: str) -> None:
    connection = http.client.HTTPConnection(urlsplit(cluster.url()).netloc)
    headers = {"Authorization": f"Bearer {cluster.token}"}
    for name, sql in QUERIES.items():
        target = "/api/v3/query_sql?" + urlencode(
            {"db": "plant", "q": sql.replace("TABLE", table)}
        )
        times = []
        for _ in range(21):
            began = time.perf_counter()
            connection.request("GET", target, headers=headers)
            response = connection.getresponse()
            body = response.read()
            times.append(time.perf_counter() - began)
            assert response.status == 200 and len(body) > 100, body
        print(
            f"{stage:34} {name:46} {statistics.median(times) * 1000:8.1f} ms",
            flush=True,
        )


def stored(cluster: Cluster) -> dict[str, int]:
    sql = "SELECT coalesce(rollup, 'raw') AS kind, sum(bytes) AS bytes FROM system.segments GROUP BY 1"
    return {row["kind"]: row["bytes"] for row in cluster.sql("plant", sql).json()}


def main() -> None:
    turbines = int(sys.argv[1]) if len(sys.argv) > 1 else 100
    with started() as cluster:
        load(
            cluster,
            bodies(
                [f"id=WT{n},site=north" for n in range(turbines)],
                range(START, START + 365 * DAY, 60),
            ),
        )
        load(
            cluster,
            bodies(["id=fast,site=south"], range(START + 59 * DAY, START + 89 * DAY)),
        )
        cluster.on_every_node("/api/node/flush")
        cluster.on_every_node("/api/node/compact")
        time_queries(cluster, "turbine", "no rollup")

        began = time.monotonic()
        cluster.configure(
            "POST", "/api/v3/configure/rollup", db="plant", name="ten", every="10min"
        )
        seen, changed = stored(cluster), began
        while "ten" not in seen or time.monotonic() - changed < 10:
            time.sleep(0.2)
            if (now := stored(cluster)) != seen:
                seen, changed = now, time.monotonic()
        print(f"rolled up in {changed - began:.1f} s; bytes: {seen}")
        time_queries(cluster, "ten.turbine", "the rollup")
        time_queries(cluster, "turbine", "the raw table, beside the rollup")

        cluster.configure(
            "PUT",
            "/api/v3/configure/database",
            db="plant",
            retention_period="1h",
            now=True,
        )
        while "raw" in stored(cluster):
            time.sleep(1)
        time_queries(cluster, "ten.turbine", "the rollup, raw rows gone")


if __name__ == "__main__":
    main()
