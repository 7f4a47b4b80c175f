#!/usr/bin/env python3
"""Microseconds of the nodes' CPU for some queries, asked one at a time of two idle nodes: cost.py BINARY"""

import json
import random
import subprocess
import sys
import tempfile
from http.client import HTTPConnection
from pathlib import Path

LATEST = "SELECT * FROM {} WHERE device = 'd{{}}' ORDER BY time DESC LIMIT 1"
# The devices, the rows of each, and the fields.
TABLES = {"rack": (500, 4, 1000), "turbine": (500, 200, 50), "meter": (50_000, 1, 6)}
QUERIES = {
    "latest of 1,000": (LATEST.format("rack"), 2000),
    "latest of 50": (LATEST.format("turbine"), 4000),
    "buckets": (
        "SELECT date_bin(interval '20 second', time) AS time, avg(f1) AS f1 FROM turbine WHERE device = 'd{}' GROUP BY 1",
        4000,
    ),
    "long series": ("SELECT count(f1 % 2 + f2 % 3) FROM turbine", 100),
    "many series": ("SELECT count(f1 % 2 + f2 % 3) FROM meter", 50),
}


def post(node: HTTPConnection, path: str, body: str) -> None:
    node.request("POST", path, body, {"Authorization": f"Bearer {cluster['token']}"})
    answer = node.getresponse()
    text = answer.read()
    assert answer.status < 300, text


def cpu_nanos() -> int:
    threads = (Path(f"/proc/{it['pid']}/task").glob("*/schedstat") for it in members)
    return sum(int(it.read_text().split()[0]) for each in threads for it in each)


with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    command = [sys.argv[1], "up", "--nodes", "2", "--dir", folder]
    up = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        assert up.stdout and any(line.startswith(b"ready") for line in up.stdout)
        cluster = json.loads(Path(folder, "cluster.json").read_text())
        members = [it for it in cluster["processes"] if it["role"] == "node"]
        nodes = [HTTPConnection(it["url"].removeprefix("http://")) for it in members]
        for table, (devices, rows, fields) in TABLES.items():
            values = [
                ",".join(f"f{n}={random.randrange(9999) / 100}" for n in range(fields))
                for _ in range(50)
            ]
            for row in range(rows):
                lines = (
                    f"{table},device=d{it} {random.choice(values)} {row}000000000"
                    for it in range(devices)
                )
                post(nodes[0], "/api/v2/write?bucket=db", "\n".join(lines))
        for name, (sql, count) in QUERIES.items():
            before = cpu_nanos()
            for turn in range(count):
                query = {"db": "db", "q": sql.format(random.randrange(500))}
                post(nodes[turn % 2], "/api/v3/query_sql", json.dumps(query))
            print(f"{name}: {(cpu_nanos() - before) // count // 1000}", end="; ")
        print()
    finally:
        up.terminate()
        up.wait()
