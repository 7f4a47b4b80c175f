"""SQLAlchemy's reflection, and pandas on top of it."""

from collections.abc import Iterator
from typing import Any

import pandas as pd
import pytest
import sqlalchemy
from addresses import uri
from local_cluster import Cluster


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(cluster: Cluster, farm: str, request: Any) -> Iterator[Any]:
    made = sqlalchemy.create_engine(
        uri(cluster, farm).replace(":", f"+{request.param}:", 1)
    )
    yield made
    made.dispose()


def test_tables_and_columns_are_listed(engine: Any) -> None:
    inspector = sqlalchemy.inspect(engine)
    assert "public" in inspector.get_schema_names()
    assert (inspector.get_table_names(), inspector.get_view_names()) == (
        ["turbine"],
        [],
    )
    assert inspector.has_table("turbine") and not inspector.has_table("missing")
    columns = {it["name"]: str(it["type"]) for it in inspector.get_columns("turbine")}
    assert columns == {
        "Starts": "BIGINT",
        "brake": "BOOLEAN",
        "id": "TEXT",
        "kw": "DOUBLE PRECISION",
        "state": "TEXT",
        "time": "TIMESTAMP",
    }


def test_pandas_reads_a_table(engine: Any) -> None:
    frame = pd.read_sql_table("turbine", engine)
    assert (len(frame), frame.kw.sum(), frame.Starts.dtype) == (8, 1212, "int64")
    assert frame.time.max() == pd.Timestamp("2025-03-01 00:01:30")


def test_pandas_reads_a_built_query(engine: Any) -> None:
    table = sqlalchemy.Table("turbine", sqlalchemy.MetaData(), autoload_with=engine)
    since = pd.Timestamp("2025-03-01 00:01").to_pydatetime()
    query = (
        sqlalchemy.select(table.c.id, sqlalchemy.func.avg(table.c.kw))
        .where(
            table.c.time >= since,
            ~table.c.id.contains("_", autoescape=True),
            table.c.id.in_(["WT2", "WT3"]),
        )
        .group_by(table.c.id)
        .limit(5)
    )
    assert pd.read_sql(query, engine).values.tolist() == [["WT2", 202.5]]
