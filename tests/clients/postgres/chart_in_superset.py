"""Superset's own application, called as its pages call it. `run --superset` runs this."""

import subprocess
from pathlib import Path
from typing import Any

import pytest
from addresses import uri
from local_cluster import START_NS, Cluster

DAY_NS = 86_400 * 10**9


def test_a_chart_by_day(
    cluster: Cluster, db: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    hours = (
        f"turbine,id=WT1 kw={hour} {START_NS + hour * DAY_NS // 24}"
        for hour in range(96)
    )
    cluster.write(db, "\n".join(hours))
    settings = tmp_path / "settings.py"
    settings.write_text(
        f"SECRET_KEY = {cluster.token!r}\nWTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\n"
    )
    monkeypatch.setenv("SUPERSET_HOME", str(tmp_path))
    monkeypatch.setenv("SUPERSET_CONFIG_PATH", str(settings))
    admin = "fab create-admin --username a --password a --firstname a --lastname a --email a@localhost"
    for command in ["db upgrade", admin, "init"]:
        subprocess.run(["superset", *command.split()], check=True)

    # It reads its settings as it is imported.
    from superset.app import create_app

    client, headers = create_app().test_client(), dict[str, str]()

    def call(path: str, **body: object) -> Any:
        reply = client.open(
            f"/api/v1/{path}",
            method="POST" if body else "GET",
            json=body or None,
            headers=headers,
        )
        assert reply.status_code < 300, reply.text
        return reply.json

    token = call("security/login", username="a", password="a", provider="db")[
        "access_token"
    ]
    headers["Authorization"] = f"Bearer {token}"
    database = call("database/", database_name=db, sqlalchemy_uri=uri(cluster, db))[
        "id"
    ]
    tables = call(f"database/{database}/tables/?q=(schema_name:public)")["result"]
    assert [table["value"] for table in tables] == ["turbine"]
    described = call(f"database/{database}/table_metadata/?schema=public&name=turbine")
    assert [column["name"] for column in described["columns"]] == ["id", "kw", "time"]
    dataset = call(
        "dataset/", database=database, schema="public", table_name="turbine"
    )["id"]

    day = {
        "columnType": "BASE_AXIS",
        "expressionType": "SQL",
        "label": "time",
        "sqlExpression": "time",
        "timeGrain": "P1D",
    }
    mean = {
        "expressionType": "SIMPLE",
        "aggregate": "AVG",
        "column": {"column_name": "kw"},
        "label": "mean",
    }
    period = {"col": "time", "op": "TEMPORAL_RANGE", "val": "2025-03-02 : 2025-03-04"}
    query = {
        "columns": [day],
        "metrics": [mean],
        "filters": [period],
        "orderby": [[mean, True]],
    }
    chart = call(
        "chart/data", datasource={"id": dataset, "type": "table"}, queries=[query]
    )
    assert chart["result"][0]["data"] == [
        {"time": (START_NS + n * DAY_NS) // 10**6, "mean": 24 * n + 11.5}
        for n in (1, 2)
    ]
