"""InfluxQL gets the answers that InfluxDB 1.6 gives. $SEEDS sets how many sets of random data are tried."""

import json
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest
from influxdb_server import influxdb
from local_cluster import Cluster
from random_influxql import Generator, lines

STATEMENTS = 500
# Statements that Windlass once got wrong or refused, with InfluxDB's answers. It cannot store unsigned fields, so
# it was asked about the same values as signed ones.
RECORDED = json.loads(Path(__file__).with_name("influxql_cases.json").read_text())


@pytest.fixture(scope="module")
def oracle() -> Iterator[str]:
    with influxdb() as url:
        yield url


def same(left: object, right: object) -> bool:
    if isinstance(left, bool) or isinstance(right, bool):
        return left is right
    if isinstance(left, int) and isinstance(right, int):
        return left == right
    if isinstance(left, int | float) and isinstance(right, int | float):
        return math.isclose(left, right, rel_tol=1e-9, abs_tol=1e-9)
    if isinstance(left, list) and isinstance(right, list):
        return len(left) == len(right) and all(map(same, left, right))
    if isinstance(left, dict) and isinstance(right, dict):
        return left.keys() == right.keys() and all(
            same(left[k], right[k]) for k in left
        )
    return left == right


@pytest.mark.parametrize("case", RECORDED["cases"], ids=lambda case: case["name"])
def test_recorded_statement(cluster: Cluster, db: str, case: dict[str, Any]) -> None:
    cluster.write(db, "\n".join(RECORDED["data"][case["data"]]))
    target = f"/query?{urlencode({'db': db, 'q': case['query'], 'epoch': 'ns'})}"
    results = cluster.call("POST", target).json()["results"]
    cluster.configure("DELETE", f"/api/v3/configure/database?db={db}")
    assert same(results, case["results"]), results


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", "4"))))
def test_random_statements(cluster: Cluster, oracle: str, db: str, seed: int) -> None:
    def ask(query: str, url: str | None = None) -> Any:
        target = f"/query?{urlencode({'db': db, 'q': query})}"
        return cluster.call("POST", target, url=url).json()["results"][0]

    ask(f"CREATE DATABASE {db}", oracle)
    rows = lines(seed)
    assert (
        cluster.call(
            "POST", f"/write?db={db}", "\n".join(rows).encode(), url=oracle
        ).status
        == 204
    )
    cluster.write(db, "\n".join(rows[::2]))
    cluster.on_every_node("/api/node/flush")
    cluster.write(db, "\n".join(rows[1::2]))

    generator, wrong, answered = Generator(seed), [], 0
    for _ in range(STATEMENTS):
        query = generator.statement()
        expected, got = ask(query, oracle), ask(query)
        answered += "series" in expected
        if not same(expected, got) and not ("error" in expected and "error" in got):
            wrong.append(f"{query}\n  InfluxDB: {expected}\n  Windlass: {got}")
    assert not wrong, "\n".join(sorted(wrong, key=len))
    assert answered > STATEMENTS * 0.7
