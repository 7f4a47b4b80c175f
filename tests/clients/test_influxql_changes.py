"""The InfluxQL that changes things, who may send it, and results too large to hold."""

import json
from typing import Any
from urllib.parse import urlencode

import pytest
from local_cluster import Cluster, Reply


class Session:
    def __init__(self, cluster: Cluster, db: str, token: str | None = None) -> None:
        self.cluster, self.db = cluster, db
        self.headers = {"Authorization": f"Bearer {token or cluster.token}"}

    def send(self, query: str, method: str = "POST", **more: str) -> Reply:
        parameters = urlencode({"db": self.db, "q": query, "epoch": "ns", **more})
        return self.cluster.call(method, f"/query?{parameters}", headers=self.headers)

    def rows(self, query: str, **more: str) -> list[list[Any]]:
        result = self.send(query, **more).json()["results"][-1]
        assert "error" not in result, result
        return [row for series in result.get("series", []) for row in series["values"]]

    def error(self, query: str) -> str:
        return str(self.send(query).json()["results"][-1]["error"])

    def write(self, lines: str, **more: str) -> int:
        target = f"/write?{urlencode({'db': self.db, **more})}"
        return self.cluster.call("POST", target, lines.encode(), self.headers).status

    def scoped(self, *actions: str) -> "Session":
        grant = {"resource_type": "db", "resource_names": [self.db], "actions": actions}
        name = f"{self.db[-8:]}-{'-'.join(actions)}"
        reply = self.cluster.configure(
            "POST", "/api/v3/configure/token", token_name=name, permissions=[grant]
        )
        return Session(self.cluster, self.db, json.loads(reply.body)["token"])


@pytest.fixture
def session(cluster: Cluster, db: str) -> Session:
    return Session(cluster, f"Wind Park.Smøla {db}")


def test_policies(session: Session) -> None:
    name = f'"{session.db}"'
    session.rows(f'CREATE DATABASE {name} WITH DURATION 5200w NAME "long"')
    session.rows(f"CREATE RETENTION POLICY brief ON {name} DURATION 30d REPLICATION 1")
    assert session.rows("SHOW RETENTION POLICIES") == [
        ["autogen", "0s", "168h0m0s", 1, False],
        ["brief", "720h0m0s", "24h0m0s", 1, False],
        ["long", "873600h0m0s", "168h0m0s", 1, True],
    ]
    agent = session.scoped("read", "write")
    assert (agent.write("t v=1 1"), agent.write("t v=9 1", rp="brief")) == (204, 403)
    assert session.write("t v=2 1\nraw v=2 1", rp="autogen") == 204
    assert (
        agent.rows("SELECT v FROM t")
        == agent.rows("SELECT v FROM t", rp="default")
        == [[1, 1]]
    )
    assert [row[0] for row in agent.rows("SHOW RETENTION POLICIES")] == [
        "autogen",
        "long",
    ]
    assert session.rows("SELECT sum(v) FROM autogen.t, long.t") == [[0, 3]]
    assert session.rows("SHOW MEASUREMENTS") == [["raw"], ["t"]]

    session.rows(f"ALTER RETENTION POLICY autogen ON {name} DEFAULT")
    for time in range(2, 5):
        assert session.write(f"t v=2 {time}") == 204
    assert session.rows("SELECT count(v) FROM t") == [[0, 4]]
    assert "exists" in session.error(
        f"CREATE RETENTION POLICY brief ON {name} DURATION 1d REPLICATION 1"
    )
    assert "not found" in session.error(
        f"ALTER RETENTION POLICY absent ON {name} DURATION 1d"
    )
    assert (
        session.send(f"ALTER RETENTION POLICY brief ON {name} DURATION 6m").status
        == 400
    )
    session.rows(f"DROP DATABASE {name}")
    assert not [
        row for row in session.rows("SHOW DATABASES") if row[0].startswith(session.db)
    ]


def test_the_bucket_of_autogen_is_the_database(cluster: Cluster, db: str) -> None:
    assert (
        cluster.call("POST", f"/api/v2/write?bucket={db}/autogen", b"t v=1 1").status
        == 204
    )
    for name in (db, f"{db}/autogen"):
        assert cluster.sql(name, "SELECT v FROM t").json() == [{"v": 1}]
    target = f"/api/v3/query_influxql?{urlencode({'db': db, 'q': 'SELECT v FROM t'})}"
    row = {"iox::measurement": "t", "time": "1970-01-01T00:00:00.000000001", "v": 1}
    assert cluster.call("GET", target).json() == [row]


def test_erasing_and_into_need_their_rights(session: Session) -> None:
    session.write("t,id=a v=1 1\nt,id=ab v=2 2\nt,id=b v=4 3\nt v=8 4")
    reader, writer = session.scoped("read"), session.scoped("read", "write")
    for statement in (
        "DELETE FROM t",
        "DROP SERIES FROM t",
        "DROP MEASUREMENT t",
        "DROP DATABASE x",
    ):
        assert (
            session.send(statement, "GET").status,
            writer.send(statement).status,
        ) == (400, 403)
    into = "SELECT v * 2 AS w INTO copy FROM t GROUP BY *"
    assert reader.send(into).status == 403
    assert writer.rows(into) == [[0, 4]]
    assert reader.rows("SELECT w FROM copy WHERE id = 'b'") == [[3, 8]]

    assert "field" in session.error("DELETE FROM t WHERE v > 1")
    assert "without the tag" in session.error("DELETE FROM t WHERE id != 'a'")
    assert "OR" in session.error("DELETE FROM t WHERE id = 'a' OR time < 3")
    assert session.rows(
        "DELETE FROM t WHERE id =~ /^a/ AND time > 1; SELECT sum(v) FROM t"
    ) == [[0, 13]]


@pytest.mark.parametrize(
    "condition",
    ["v", "v + 1", "mean(v) > 1", "time != 5", "v > now()", "v =~ 'a'", "time + 1 > 5"],
)
def test_a_condition_that_cannot_be_evaluated_is_an_error(
    session: Session, condition: str
) -> None:
    session.write("t v=1 1")
    assert session.error(f"SELECT v FROM t WHERE {condition}")


def test_integers_are_exact_or_refused(session: Session) -> None:
    session.write("\n".join(f"t,id={time % 2} n={2**62}i {time}" for time in range(6)))
    assert session.rows("SELECT sum(n) FROM t WHERE time < 1") == [[0, 2**62]]
    for field in ("sum(n)", "n * 8", "cumulative_sum(n)"):
        assert "64 bits" in session.error(f"SELECT {field} FROM t")


def test_a_large_result_comes_whole_and_in_order(session: Session) -> None:
    """Its rows are read in several slices, both of series and of time, which is uneven."""
    rows = [
        (f"d{n % 50 if n % 3 else 0:02}", n * n, f"{n:0200}") for n in range(1, 200_000)
    ]
    for start in range(0, len(rows), 20_000):
        lines = (
            f't,id={id} s="{s}" {time}' for id, time, s in rows[start : start + 20_000]
        )
        assert session.write("\n".join(lines)) == 204
    assert session.rows("SELECT s FROM t") == [[time, s] for _, time, s in rows]
    by_series = [[time, s] for _, time, s in sorted(rows, reverse=True)]
    assert session.rows("SELECT s FROM t GROUP BY id ORDER BY time DESC") == by_series
    assert session.rows("SELECT s FROM t LIMIT 2 OFFSET 150000") == [
        [time, s] for _, time, s in rows[150_000:150_002]
    ]
