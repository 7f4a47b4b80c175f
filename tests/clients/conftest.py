"""One cluster for all tests, and a database for each."""

import uuid
from collections.abc import Iterator

import pytest
from local_cluster import START_NS, Cluster, started


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    # Shards split at the least load, so that small tables are spread over nodes.
    with started("--split-above", "1", "--balance-interval", "300ms") as running:
        yield running


@pytest.fixture
def db() -> str:
    return f"test_{uuid.uuid4().hex[:12]}"


@pytest.fixture
def farm(cluster: Cluster, db: str) -> str:
    """A database with two turbines, read every 30 seconds for two minutes."""
    lines = (
        f'turbine,id=WT{n} kw={100 * n + step},Starts={step}i,state="run",brake=f '
        f"{START_NS + step * 30 * 10**9}"
        for n in (1, 2)
        for step in range(4)
    )
    cluster.write(db, "\n".join(lines))
    return db
