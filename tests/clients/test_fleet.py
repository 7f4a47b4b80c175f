"""Questions about a whole fleet get the answers of DuckDB and of the plain plan, however they are divided, turned round or spilled.

The nodes have the least memory, so that little data outgrows a query's. WINDLASS_SEEDS makes the run longer.
"""

import http.client
import io
import os
import signal
import threading
import time
from typing import Any

import pyarrow.parquet as pq
import pytest
from local_cluster import TIMEOUT_S, Cluster, joined, started
from random_fleet import ASSETS, Fleet, differences
from random_plans import Plans, for_both

SEEDS = range(int(os.environ.get("WINDLASS_SEEDS", "1")))
DB = "fleet"
SMALL = ("--memory", "320MiB")
SHARING = (*SMALL, "--share-every-scan")
PLAIN = ("--memory", "8GiB", "--role", "query", "--plain-plans")


def load(cluster: Cluster, fleet: Fleet) -> None:
    """Leaves overlapping segments, rows in memory, and deletes that hide some of each."""
    for percent in (70, 30, 10):
        cluster.on_every_node("/api/node/flush")
        for lines in fleet.write(percent):
            cluster.write(DB, lines)
        for table in ("m", "t") if percent == 30 else ("m",):
            cluster.configure("POST", "/api/v3/delete", db=DB, **fleet.delete(table))
    for statement in (
        "CREATE TABLE asset (id TEXT PRIMARY KEY, supplier TEXT, code BIGINT, note TEXT)",
        f"INSERT INTO asset {ASSETS}",
    ):
        cluster.configure("POST", "/api/v3/query_sql", db=DB, q=statement)


def ask(cluster: Cluster, sql: str, may_fail: bool) -> Any:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            reply = cluster.sql(DB, sql, "parquet")
            if reply.status == 200:
                return pq.read_table(io.BytesIO(reply.body))
            assert may_fail and reply.status == 503, f"{sql}: {reply.body!r}"
        except (http.client.IncompleteRead, ConnectionError):
            assert may_fail, f"{sql}: the answer broke off"
        assert time.monotonic() < deadline, f"{sql}: it was never answered"
        time.sleep(0.2)


def compare(
    cluster: Cluster,
    fleet: Fleet,
    questions: list[tuple[str, str]],
    may_fail: bool = False,
) -> None:
    for sql, duck_sql in questions:
        assert not differences(fleet.duck, ask(cluster, sql, may_fail), duck_sql), sql


def counted(cluster: Cluster, metric: str) -> float:
    pages = (cluster.call("GET", "/metrics", url=url).body for url in cluster.urls)
    lines = b"".join(pages).decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))


@pytest.mark.parametrize("seed", SEEDS)
def test_answers_match_duckdb_and_the_plain_plan(seed: int) -> None:
    fleet = Fleet(seed)
    with started(*SHARING) as cluster:
        load(cluster, fleet)
        questions = fleet.questions()
        cluster.ask_only(cluster.urls[0])
        compare(cluster, fleet, questions)
        assert counted(cluster, "windlass_sql_spills_total") > len(questions) / 2
        assert counted(cluster, "windlass_follower_scans_total") > 0
        striped = fleet.striped()
        compare(cluster, fleet, striped)
        assert counted(cluster, "windlass_sql_lent_parts_total") > 0
        with joined(cluster, *PLAIN):
            compare(cluster, fleet, questions + striped)


@pytest.mark.parametrize("seed", SEEDS)
def test_stacked_steps_match_duckdb_as_rows_keep_coming(seed: int) -> None:
    fleet = Fleet(5000 + seed)
    with started("--share-every-scan") as cluster:
        load(cluster, fleet)
        for round in range(3):
            plans = Plans(3 * seed + round)
            compare(cluster, fleet, [for_both(plans.query()) for _ in range(15)])
            for lines in fleet.write(2):
                cluster.write(DB, lines)
        assert counted(cluster, "windlass_sql_lent_parts_total") > 0


def test_a_sort_takes_slices_of_large_batches_in_the_least_memory() -> None:
    fleet = Fleet(4)
    with started(*SHARING, nodes=1) as cluster:
        load(cluster, fleet)
        for lines in fleet.write(100):
            cluster.write(DB, lines)
        plans = [Plans(seed).query() for seed in (400_056, 400_178, 400_236)]
        assert all(sql.count(" OVER ") == 2 for sql in plans)
        compare(cluster, fleet, list(map(for_both, plans)))


@pytest.mark.parametrize("seed", SEEDS)
def test_answers_stay_right_while_the_owner_dies(seed: int) -> None:
    fleet = Fleet(1000 + seed)
    with started(*SHARING) as cluster:
        load(cluster, fleet)
        owner = cluster.sql(DB, "SELECT owner FROM system.shards").json()[0]["owner"]
        victim, asked, *_ = sorted(cluster.nodes, key=lambda it: it["name"] != owner)
        assert victim["name"] == owner
        cluster.ask_only(asked["url"])
        questions = fleet.questions() + fleet.striped()
        fleet.random.shuffle(questions)
        death = threading.Timer(
            fleet.random.uniform(0.1, 1), os.kill, (victim["pid"], signal.SIGKILL)
        )
        death.start()
        compare(cluster, fleet, questions, may_fail=True)
        death.join()


@pytest.mark.parametrize("seed", SEEDS)
def test_answers_stay_right_while_a_helper_is_paused(seed: int) -> None:
    fleet = Fleet(3000 + seed)
    with started(*SHARING) as cluster:
        load(cluster, fleet)
        owner = cluster.sql(DB, "SELECT owner FROM system.shards").json()[0]["owner"]
        asked, helper, _ = sorted(cluster.nodes, key=lambda it: it["name"] != owner)
        cluster.ask_only(asked["url"])
        for question in fleet.striped():
            delay = fleet.random.uniform(0, 0.05)
            pause = threading.Timer(delay, os.kill, (helper["pid"], signal.SIGSTOP))
            pause.start()
            try:
                compare(cluster, fleet, [question], may_fail=True)
            finally:
                pause.join()
                os.kill(helper["pid"], signal.SIGCONT)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("tag", ["", "id", "site"])
def test_answers_are_right_from_shards_in_any_order(seed: int, tag: str) -> None:
    fleet = Fleet(4000 + seed)
    with started(*SHARING, "--split-above=20000", "--balance-interval=1s") as cluster:
        cluster.configure("POST", "/api/v3/configure/database", db=DB)
        cluster.configure("PUT", "/api/v3/configure/database/partition", db=DB, tag=tag)
        load(cluster, fleet)
        deadline = time.monotonic() + TIMEOUT_S
        while len(cluster.sql(DB, "SELECT owner FROM system.shards").json()) < 2:
            assert time.monotonic() < deadline, "no shard was split"
            for lines in fleet.write(10):
                cluster.write(DB, lines)
        compare(cluster, fleet, fleet.striped(), may_fail=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_answers_are_right_from_owners_of_a_past_release(seed: int) -> None:
    old = os.environ.get("WINDLASS_PREVIOUS_BINARY")
    if not old:
        pytest.skip("WINDLASS_PREVIOUS_BINARY is not set")
    fleet = Fleet(2000 + seed)
    with started(*SMALL, nodes=2, binary=old) as cluster:
        load(cluster, fleet)
        with joined(cluster):
            compare(cluster, fleet, fleet.questions() + fleet.striped())
