"""Times tables without time, views and INSERT … SELECT, and checks each answer.

cargo build --release
WINDLASS_BINARY=target/release/windlass python3 tests/clients/time_assets.py
"""

import json
import os
import random
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import START_NS, Cluster, started


def value(cluster: Cluster, sql: str) -> float:
    body = json.dumps({"db": "db", "q": sql}).encode()
    [row] = cluster.call("POST", "/api/v3/query_sql", body).json()
    return float(*row.values())


def timed(
    cluster: Cluster, label: str, sql: str, expected: float, times: int = 3
) -> None:
    took = []
    for turn in range(times):
        began = time.monotonic()
        assert value(cluster, sql.format(n=turn * 7)) == expected, sql
        took.append((time.monotonic() - began) * 1000)
    print(f"{label}: {statistics.median(took):.1f} ms, worst {max(took):.1f}")


def assets(cluster: Cluster, rows: int) -> None:
    ids, chance = list(range(rows)), random.Random(rows)
    chance.shuffle(ids)
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        file.write("id,site,model,kw,lat,serial\n")
        for n in ids:
            site = int(chance.paretovariate(0.5)) % 4000
            file.write(
                f"WT{n},site-{site},V{n % 40},{n % 2},{chance.uniform(50, 60):.5f},S{chance.getrandbits(64):x}\n"
            )
        file.flush()
        flags = [
            "--db",
            "db",
            "--table",
            "a",
            "--key",
            "id",
            "--url",
            cluster.url(),
            "--token",
            cluster.token,
        ]
        began = time.monotonic()
        subprocess.run(
            [os.environ["WINDLASS_BINARY"], "write", *flags, file.name],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        print(f"{rows} rows, load: {(time.monotonic() - began) * 1000:.0f} ms")
    timed(cluster, "cold sum", "SELECT sum(kw) FROM a", rows / 2)
    timed(cluster, "sum", "SELECT sum(kw) FROM a", rows / 2, 30)
    timed(cluster, "read one", "SELECT count(site) FROM a WHERE id = 'WT{n}'", 1, 99)
    timed(cluster, "update one", "UPDATE a SET kw = kw + 1 WHERE id = 'WT{n}'", 1, 99)
    timed(cluster, "insert one", "INSERT INTO a (id) VALUES ('WT{n}x')", 1, 99)
    timed(cluster, "update all", "UPDATE a SET kw = kw + 1", rows + 99)
    timed(cluster, "delete all", "DELETE FROM a", rows + 99, 1)
    value(cluster, "DROP TABLE a")


def series(cluster: Cluster) -> None:
    for db in ("db", "other"):
        for device in range(100):
            cluster.write(
                db,
                "\n".join(
                    f"t,id=WT{device} kw={n % 2},wind={n % 251} {START_NS + n * 10**9}"
                    for n in range(10_000)
                ),
            )
    value(cluster, "CREATE VIEW v AS SELECT * FROM t")
    for name in ("t", "v", "other.public.t"):
        timed(
            cluster,
            f"device of {name}",
            f"SELECT sum(kw) AS s FROM {name} WHERE id = 'WT1'",
            5000,
            300,
        )
        timed(
            cluster, f"all of {name}", f"SELECT sum(kw) AS s FROM {name}", 500_000, 30
        )
    derive = "INSERT INTO d{n} SELECT time, id, kw * wind AS p FROM t"
    timed(cluster, "derive 10", derive + " LIMIT 10", 10, 30)
    timed(cluster, "derive 1000000", derive, 1_000_000)


def contended(cluster: Cluster) -> None:
    value(cluster, "CREATE TABLE c (id INT PRIMARY KEY, n INT)")
    value(cluster, "INSERT INTO c VALUES (1, 0)")
    is_done, took, began = threading.Event(), [], time.monotonic()

    def add() -> None:
        while not is_done.is_set():
            sent = time.monotonic()
            value(cluster, "UPDATE c SET n = n + 1")
            took.append(time.monotonic() - sent)

    with ThreadPoolExecutor(6) as pool:
        clients = [pool.submit(add) for _ in range(6)]
        try:
            timed(
                cluster,
                "device of t beside them",
                "SELECT sum(kw) AS s FROM t WHERE id = 'WT1'",
                5000,
                2000,
            )
        finally:
            is_done.set()
    assert not any(it.exception() for it in clients) and value(
        cluster, "SELECT n FROM c"
    ) == len(took)
    print(
        f"6 clients on one row: {len(took) / (time.monotonic() - began):.0f}/s, worst {max(took) * 1000:.0f} ms"
    )


if __name__ == "__main__":
    with started() as running:
        assets(running, 1000)
        assets(running, 1_000_000)
        series(running)
        contended(running)
