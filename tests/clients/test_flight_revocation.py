"""A statement over Flight, stopped between its calls while its token is revoked."""

import json
import time
from urllib.parse import urlsplit

import pyarrow
import pytest
from flightsql import FlightSQLClient
from local_cluster import Cluster

TOKENS = "/api/v3/configure/token"
SQL = [
    "SELECT v FROM t",
    "INSERT INTO t (time, v) VALUES (now(), 1)",
    "INSERT INTO asset VALUES (1)",
    "CREATE VIEW one AS SELECT 1 AS one",
    "CREATE TABLE other (id BIGINT PRIMARY KEY)",
    "DELETE FROM asset WHERE id = 0",
]


@pytest.mark.parametrize("is_revoked", [True, False])
def test_no_ticket_outlasts_a_revocation(
    cluster: Cluster, db: str, is_revoked: bool
) -> None:
    cluster.write(db, "t v=0i 0")
    asset = "CREATE TABLE asset (id BIGINT PRIMARY KEY)"
    for sql in (asset, "INSERT INTO asset VALUES (0)"):
        cluster.configure("POST", "/api/v3/query_sql", db=db, q=sql)
    made = cluster.configure("POST", TOKENS, token_name=db, operator=True)
    client = FlightSQLClient(
        host="127.0.0.1",
        port=urlsplit(cluster.url()).port,
        insecure=True,
        token=json.loads(made.body)["token"],
        metadata={"database": db},
    )

    def succeeds(ticket: object) -> bool:
        try:
            return client.do_get(ticket).read_all() is not None
        except pyarrow.ArrowException:
            return False

    def state() -> list[object]:
        tables = ("t", "asset", "information_schema.tables", "system.audit")
        return [cluster.sql(db, f"SELECT count(*) FROM {it}").json() for it in tables]

    tickets = [client.execute(sql).endpoints[0].ticket for sql in SQL]
    if is_revoked:
        assert cluster.call("DELETE", f"{TOKENS}?token_name={db}").status == 200
    before = state()
    time.sleep(1)
    assert [succeeds(ticket) for ticket in tickets] == [not is_revoked] * len(SQL)
    assert (state() == before) == is_revoked
