"""Several clients at once get DuckDB's answers from nodes that divide, shuffle, spill and lend even small queries.

WINDLASS_FIRST_SEED and WINDLASS_SEEDS choose the seeds. WINDLASS_TRUE_SIZE=1 leaves the thresholds as they are, and has the data cross them.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import Cluster, started
from random_fleet import Fleet, differences
from random_plans import Plans, for_both
from random_shortcuts import Shortcuts, refitted
from test_fleet import DB, ask, counted, load

FIRST = int(os.environ.get("WINDLASS_FIRST_SEED", "0"))
SEEDS = range(FIRST, FIRST + int(os.environ.get("WINDLASS_SEEDS", "1")))
IS_TRUE_SIZE = bool(os.environ.get("WINDLASS_TRUE_SIZE"))
METERS, SAMPLES = (120_000, 40_000) if IS_TRUE_SIZE else (12_000, 500)
FLAGS = ("--memory", "4GiB", *(() if IS_TRUE_SIZE else ("--low-thresholds",)))
CLIENTS, CROWD = 4, 16


def wrong_answers(
    cluster: Cluster, fleet: Fleet, questions: list[tuple[str, str]], clients: int
) -> list[str]:
    with ThreadPoolExecutor(clients) as pool:
        answers = pool.map(lambda it: ask(cluster, it[0], False), questions)
        return [
            f"{sql}: {found}"
            for (sql, duck_sql), answer in zip(questions, answers, strict=True)
            if (found := differences(fleet.duck, answer, duck_sql))
        ]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("nodes", [1, 3])
def test_answers_match_duckdb_past_every_threshold(seed: int, nodes: int) -> None:
    fleet, plans = Fleet(seed, METERS, SAMPLES), Plans(2 * seed + nodes // 2)
    with started(*FLAGS, nodes=nodes) as cluster:
        cluster.configure("POST", "/api/v3/configure/database", db=DB)
        cluster.configure("PUT", "/api/v3/configure/database/partition", db=DB, tag="")
        for lines in refitted(fleet.duck, METERS, seed):
            cluster.write(DB, lines)
        load(cluster, fleet)
        cluster.ask_only(cluster.urls[0])
        shortcuts = Shortcuts(seed).questions()
        others = fleet.questions() + fleet.striped()
        others += [for_both(plans.query()) for _ in range(30)]

        # A query that is alone has every thread, and one among others may have only one.
        wrong = wrong_answers(cluster, fleet, shortcuts, 1)
        wrong += wrong_answers(cluster, fleet, shortcuts + others, CLIENTS)
        wrong += wrong_answers(cluster, fleet, shortcuts[:4] * CROWD, CROWD)
        assert not wrong, "\n".join(wrong)

        explained = [cluster.sql(DB, f"EXPLAIN {sql}").body for sql, _ in shortcuts]
        for step in (b"__distinct_key", b"GapFill", b"Whole", b"Extreme"):
            assert any(step in plan for plan in explained), step
        if nodes == 1:
            assert any(b"through a file" in plan for plan in explained)
        else:
            assert counted(cluster, "windlass_sql_lent_parts_total") > 0
        assert counted(cluster, "windlass_sql_spills_total") > 0
