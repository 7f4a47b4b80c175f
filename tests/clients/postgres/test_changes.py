"""Views and tables without time."""

import asyncio
import threading
import time

import asyncpg
import pandas as pd
import psycopg
import pytest
import sqlalchemy
from addresses import uri
from local_cluster import Cluster
from psycopg import errors
from test_psql import psql
from test_psycopg import ENDLESS


@pytest.fixture
def assets(cluster: Cluster, farm: str) -> str:
    assert (
        psql(
            cluster,
            farm,
            "CREATE TABLE asset (id text PRIMARY KEY, rated double precision)",
            "INSERT INTO asset VALUES ('WT1', 200), ('WT2', 400)",
            "CREATE VIEW share AS SELECT id, min(kw / rated) AS least FROM turbine JOIN asset USING (id) GROUP BY id",
        )
        == []
    )
    return farm


def test_rows_are_changed(cluster: Cluster, assets: str) -> None:
    async def change() -> list[str]:
        connection = await asyncpg.connect(uri(cluster, assets, node=0))
        await connection.executemany(
            "INSERT INTO asset VALUES ($1, $2)", [("WT3", 1.5), ("WT4", None)]
        )
        return [
            await connection.execute(
                "UPDATE asset SET rated = $1 WHERE id = ANY($2)", 100, ["WT1", "WT2"]
            ),
            await connection.execute("DELETE FROM asset WHERE rated < $1", 2),
        ]

    assert asyncio.run(change()) == ["UPDATE 2", "DELETE 1"]
    assert psql(cluster, assets, "SELECT * FROM asset ORDER BY id") == [
        "WT1|100",
        "WT2|100",
        "WT4|",
    ]


def test_no_transaction_misleads(cluster: Cluster, assets: str) -> None:
    with psycopg.connect(uri(cluster, assets)) as connection:
        assert (
            connection.execute("DELETE FROM asset WHERE id = %s", ["WT1"]).rowcount == 1
        )
        with pytest.raises(errors.FeatureNotSupported, match="undoes nothing"):
            connection.rollback()
        connection.read_only = True
        with pytest.raises(errors.ReadOnlySqlTransaction):
            connection.execute("DELETE FROM asset")


def test_tools_list_and_fill_them(cluster: Cluster, assets: str) -> None:
    assert psql(cluster, assets, r"\dv") == ["public|share|view|windlass"]
    assert psql(cluster, assets, r"\d asset") == [
        "id|text||not null|",
        "rated|double precision|||",
    ]
    assert psql(
        cluster,
        assets,
        "SELECT table_name, constraint_type FROM information_schema.table_constraints",
    ) == ["asset|PRIMARY KEY"]
    engine = sqlalchemy.create_engine(uri(cluster, assets))
    assert "rated" in sqlalchemy.inspect(engine).get_view_definition("share")
    more = pd.DataFrame({"id": ["WT3", "WT4"], "rated": [0.5, None]})
    more.to_sql("asset", engine, if_exists="append", index=False)
    assert pd.read_sql_table("asset", engine).rated.sum() == 600.5
    assert list(pd.read_sql_table("share", engine).least) == [0.5, 0.5]


@pytest.mark.parametrize(
    "change",
    [
        f"INSERT INTO asset SELECT 'WT3', ({ENDLESS})",
        f"UPDATE asset SET rated = ({ENDLESS})",
        f"DELETE FROM asset WHERE rated > ({ENDLESS})",
    ],
)
def test_a_cancel_ends_a_change_and_those_that_were_sent_with_it(
    cluster: Cluster, assets: str, change: str
) -> None:
    def cancel() -> None:
        deadline, listing = time.monotonic() + 30, "SELECT * FROM system.queries"
        while not any(change in row for row in other.execute(listing)):
            assert time.monotonic() < deadline
            time.sleep(0.02)
        link.cancel_safe()

    with (
        psycopg.connect(uri(cluster, assets), autocommit=True) as link,
        psycopg.connect(uri(cluster, assets), autocommit=True) as other,
    ):
        threading.Thread(target=cancel).start()
        with pytest.raises(errors.QueryCanceled):
            link.execute(f"{change}; DROP VIEW share")
        link.execute("INSERT INTO asset VALUES ('WT4', 1)")
        assert link.execute("SELECT sum(rated) FROM asset").fetchone() == (601,)
        assert len(link.execute("SELECT * FROM share").fetchall()) == 2
