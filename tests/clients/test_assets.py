"""Tables without time and views."""

import contextlib
import http.client
import json
import os
import re
import signal
import sqlite3
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.parquet
import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi
from assets_model import COLUMNS, TABLES, VIEWS, Statements
from local_cluster import Cluster, Reply, started

SEEDS = int(os.environ.get("WINDLASS_SEEDS", "2"))

EVERY_TYPE = (
    'CREATE TABLE "Every type" (id VARCHAR(3), day DATE, i INT NOT NULL, u BIGINT UNSIGNED, f FLOAT(53), '
    "d DECIMAL(30, 20), b BOOLEAN, t TIMESTAMP WITHOUT TIME ZONE, s TEXT, PRIMARY KEY (day, id))"
)
ODD_ROWS = (
    "INSERT INTO \"Every type\" VALUES ('', '9999-12-31', -9223372036854775808, 18446744073709551615, 'NaN', "
    "0.12345678901234567891, true, '2025-03-01T01:00:00.000000001+01:00', 'a\"\\\n'), "
    "('é', '1600-01-01', 0, NULL, 0.1, -1, false, NULL, '')"
)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--grace", "0s") as running:
        yield running


class Session:
    def __init__(self, cluster: Cluster, db: str, token: str | None = None) -> None:
        self.cluster, self.db, self.token = cluster, db, token or cluster.token

    def send(self, sql: str, url: str | None = None, **more: object) -> Reply:
        body = json.dumps({"db": self.db, "q": sql, **more}).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        return self.cluster.call("POST", "/api/v3/query_sql", body, headers, url)

    def __call__(self, sql: str, **more: Any) -> Any:
        return self.send(sql, **more).json()

    def value(self, sql: str) -> Any:
        [row] = self(sql)
        [value] = row.values()
        return value

    def refuses(self, sql: str, why: str = "", status: int = 400) -> None:
        reply = self.send(sql)
        assert (reply.status, why in reply.body.decode()) == (status, True), (
            sql,
            reply.body,
        )

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        node = self.cluster.nodes[0]
        store = node["argv"][node["argv"].index("--store") + 1]
        env = {**node["env"], "WINDLASS_URL": node["url"], "WINDLASS_TOKEN": self.token}
        flags = ["--store", store] if words[0] in ("backup", "verify", "repair") else []
        return subprocess.run(
            [os.environ["WINDLASS_BINARY"], *map(str, words), *flags],
            env=env,
            capture_output=True,
            text=True,
            check=False,
        )

    def run(self, *words: object) -> str:
        done = self.command(*words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout.strip()

    def with_grants(self, *flags: str) -> "Session":
        return Session(
            self.cluster,
            self.db,
            self.run("token", "create", os.urandom(6).hex(), *flags),
        )


@pytest.fixture
def sql(cluster: Cluster, farm: str) -> Session:
    return Session(cluster, farm)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_statements_equal_sqlite(sql: Session, seed: int) -> None:
    model, statements = (
        sqlite3.connect(":memory:", isolation_level=None),
        Statements(seed),
    )
    creations = [f"CREATE TABLE {name} ({columns})" for name, columns in TABLES.items()]
    for statement in creations + [
        f"CREATE VIEW {name} AS SELECT * FROM a" for name in VIEWS
    ]:
        model.execute(statement)
        sql(statement)
    counts: list[int | None] = []
    for _ in range(150):
        statement = statements.change()
        try:
            if statement.startswith("CREATE"):
                model.execute(f"DROP VIEW {statement.split()[4]}")
            counts.append(
                max(
                    0,
                    model.execute(
                        statement.replace("CREATE OR REPLACE", "CREATE")
                    ).rowcount,
                )
            )
        except sqlite3.IntegrityError:
            counts.append(None)
        if counts[-1] is None:
            sql.refuses(statement)
        else:
            reply = sql.send(statement)
            assert json.loads(reply.body) == [{"count": counts[-1]}], statement
        for query in (statements.query(), "SELECT * FROM a UNION ALL SELECT * FROM b"):
            rows = Counter(
                tuple(row.get(name) for name in COLUMNS) for row in sql(query)
            )
            assert rows == Counter(model.execute(query)), (statement, query)
    assert None in counts and sum(map(bool, counts)) > 40


def test_bad_input_is_named_and_changes_nothing(sql: Session) -> None:
    for statement in (
        EVERY_TYPE,
        ODD_ROWS,
        'CREATE VIEW v AS SELECT * FROM "Every type"',
        "CREATE VIEW w AS SELECT * FROM v",
    ):
        sql(statement)
    before = sql("SELECT *, d::TEXT AS digits FROM v ORDER BY day"), sql("SHOW TABLES")
    assert before[0][1]["digits"] == "0.12345678901234567891"
    assert before[0][1]["t"] == "2025-03-01T00:00:00.000000001"
    insert, update = (
        "INSERT INTO \"Every type\" (id, day, i) VALUES ('ok', '2025-01-01', 1), ",
        'UPDATE "Every type" SET ',
    )
    for statement, why in [
        (insert + "('é', '1600-01-01', 1)", "day = '1600-01-01', id = 'é'"),
        (insert + "('ok', '2025-01-01', 2)", "two rows"),
        (insert + "('long', '2025-01-01', 1)", "3 characters"),
        (insert + "('a', '2025-01-01 12:00:00', 1)", "exactly"),
        (insert + "('a', '2025-02-30', 1)", "2025-02-30"),
        (insert + "('a', '2025-01-01', 1.5)", "1.5"),
        (insert + "('a', '2025-01-01', 9223372036854775808)", "9223372036854775808"),
        (insert + "('a', '2025-01-01', NULL)", "cannot be NULL"),
        (insert + "('a', '2025-01-01')", "2 values for 3"),
        (insert + "('a', '2025-01-01', 1) RETURNING id", "RETURNING"),
        (insert + "('é', '1600-01-01', NULL) ON CONFLICT DO NOTHING", "be NULL"),
        (update + "i = i - 1", "verflow"),
        (update + "i = 1 / i", "zero"),
        (update + "u = -1", "-1"),
        (update + "t = 5", "without a cast"),
        (update + "id = 'x', day = '2025-01-01'", "two rows"),
        (update + "f = kw FROM turbine", "different values"),
        (update + "s = repeat('x', 1100000)", "1 MiB"),
        (update + "absent = 1", "no column 'absent'"),
        ("DELETE FROM v", "is a view"),
        ("INSERT INTO v SELECT * FROM v", "is a view"),
        ("DROP TABLE v", "is a view"),
        ('DROP VIEW "Every type"', "without time"),
        ("DROP VIEW absent", "not found"),
        ("CREATE TABLE t (a INT)", "PRIMARY KEY"),
        ("CREATE TABLE t (a DOUBLE PRIMARY KEY)", "float"),
        ("CREATE TABLE t (a INT PRIMARY KEY, a TEXT)", "two columns"),
        ("CREATE TABLE t (a INT PRIMARY KEY, b INT UNIQUE)", "UNIQUE"),
        ("CREATE TABLE t (a INT PRIMARY KEY, b INT DEFAULT 1)", "DEFAULT"),
        ("CREATE TABLE t (a INT PRIMARY KEY, b DECIMAL(39, 2))", "38"),
        ("CREATE TEMPORARY TABLE t (a INT PRIMARY KEY)", "TEMPORARY"),
        ("CREATE TABLE turbine (a INT PRIMARY KEY)", "time series"),
        ("CREATE OR REPLACE VIEW turbine AS SELECT 1", "time series"),
        ("CREATE VIEW v AS SELECT 1", "already exists"),
        ("CREATE OR REPLACE VIEW v AS SELECT * FROM w", "itself"),
        ("CREATE VIEW x AS SELECT absent FROM turbine", "absent"),
        ("CREATE VIEW x AS SELECT * FROM turbine, v", "two columns called 'id'"),
        (f"CREATE VIEW x AS SELECT '{'x' * 70_000}' AS s", "65536"),
    ]:
        sql.refuses(statement, why)
    assert sql.cluster.sql(sql.db, "DROP VIEW v").status == 400
    for name in ("v", "Every\\ type"):
        reply = sql.cluster.call(
            "POST", f"/api/v3/write_lp?db={sql.db}", f"{name} f=1".encode()
        )
        assert (reply.status, b"cannot hold time series" in reply.body) == (400, True)
    assert (
        sql("SELECT *, d::TEXT AS digits FROM v ORDER BY day"),
        sql("SHOW TABLES"),
    ) == before


def test_keys_may_swap_and_values_may_be_bound(sql: Session) -> None:
    sql("CREATE TABLE t (id INT PRIMARY KEY, s TEXT)")
    sql(
        "INSERT INTO t VALUES ($1, $2::VARCHAR), (2, 'b')",
        params=[1, "'); DROP TABLE t"],
    )
    assert sql.value(f"UPDATE {sql.db}.public.t SET id = 3 - id") == 2
    assert sql("SELECT s FROM t WHERE id = $id", params={"id": 2}) == [
        {"s": "'); DROP TABLE t"}
    ]
    assert "by key" in str(sql("EXPLAIN SELECT s FROM t WHERE id = 2"))
    assert (
        sql.value(
            "DELETE FROM t AS own USING turbine WHERE turbine.id = 'WT' || own.id AND kw > 200"
        )
        == 1
    )
    options = {
        DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {sql.token}",
        f"{DatabaseOptions.RPC_CALL_HEADER_PREFIX.value}database": sql.db,
    }
    uri = sql.cluster.url().replace("http://", "grpc://")
    with (
        dbapi.connect(uri, db_kwargs=options, autocommit=True) as flight,
        flight.cursor() as cursor,
    ):
        cursor.execute("INSERT INTO t VALUES (?, ?)", (5, "e"))
        cursor.executemany("UPDATE t SET s = s || ? WHERE id = ?", [("!", 5)])
        assert "'s'" in str(flight.adbc_get_objects().read_all().to_pylist())
    assert sql("SELECT * FROM t ORDER BY id") == [
        {"id": 1, "s": "b"},
        {"id": 5, "s": "e!"},
    ]
    sql("TRUNCATE t")
    assert sql("SELECT * FROM t") == []


def test_a_view_follows_its_tables_and_means_its_own_database(sql: Session) -> None:
    other = Session(sql.cluster, f"{sql.db}_other")
    sql.cluster.write(other.db, "turbine,id=X kw=1 1")
    for rank, session in enumerate((sql, other)):
        session("CREATE TABLE a (n INT PRIMARY KEY)")
        session(f"INSERT INTO a VALUES ({rank})")
        session(
            "CREATE VIEW top (n, kw) AS SELECT (SELECT max(n) FROM a), max(kw) FROM latest('turbine')"
        )
        session("CREATE VIEW producing AS SELECT * FROM turbine WHERE kw > 0")
    both = f"SELECT * FROM top UNION ALL SELECT * FROM {other.db}.public.top ORDER BY n"
    assert sql(both) == [{"n": 0, "kw": 203}, {"n": 1, "kw": 1}]
    assert (
        sql.value("WITH turbine AS (SELECT 1 AS kw) SELECT count(*) FROM producing")
        == 8
    )
    assert (
        sql.value(
            "SELECT count(*) FROM (SELECT id, increase(kw) FROM producing GROUP BY id)"
        )
        == 2
    )
    sql.cluster.write(sql.db, "turbine,id=WT1 kw=5,oil=60 1")
    assert sql.value("SELECT max(oil) FROM producing") == 60
    assert "oil" in str(sql("DESCRIBE producing"))
    assert (
        sql.value(
            "SELECT table_type FROM information_schema.tables WHERE table_name = 'top'"
        )
        == "VIEW"
    )
    assert (
        sql.value("SELECT column_name FROM information_schema.key_column_usage") == "n"
    )
    sql("DROP TABLE a")
    sql.refuses("SELECT * FROM top", "in the view 'top': table 'a' not found")
    assert sql.value("WITH top AS (SELECT 1) SELECT * FROM top") == 1

    sql("CREATE VIEW d0 AS SELECT kw FROM turbine")
    for n in range(7):
        sql(f"CREATE VIEW d{n + 1} AS SELECT * FROM d{n} UNION ALL SELECT * FROM d{n}")
    sql.refuses("SELECT 1 FROM d7 a, d7 b, d7 c", "256 times")


def test_rights_are_the_readers_own(sql: Session) -> None:
    secret = f"{sql.db}_secret"
    sql.cluster.write(secret, "price hidden=42 1")
    sql(f"CREATE VIEW inner_view AS SELECT * FROM {secret}.public.price")
    sql("CREATE VIEW v AS SELECT * FROM inner_view")
    sql("CREATE TABLE a (n INT PRIMARY KEY)")
    reader, writer = (
        sql.with_grants("--read", sql.db),
        sql.with_grants("--write", sql.db),
    )
    analyst = sql.with_grants("--read", sql.db, "--write", sql.db)
    for statement in (
        "SELECT * FROM v",
        "DESCRIBE v",
        "EXPLAIN SELECT 1 FROM v",
        "INSERT INTO a SELECT hidden FROM v",
        "CREATE VIEW w AS SELECT * FROM v",
    ):
        analyst.refuses(statement, secret, 403)
    assert "hidden" not in str(analyst("SELECT * FROM information_schema.columns"))
    assert (
        sql.with_grants("--read", f"{sql.db},{secret}").value("SELECT hidden FROM v")
        == 42
    )
    reader.refuses("INSERT INTO a VALUES (1)", status=403)
    writer("INSERT INTO a VALUES (1)")
    for statement in (
        "INSERT INTO a SELECT n + 1 FROM a",
        "UPDATE a SET n = -n",
        "DELETE FROM a",
        "TRUNCATE a",
        "DROP TABLE a",
        "DROP VIEW v",
        "CREATE VIEW v AS SELECT 1",
        "CREATE TABLE a (n INT PRIMARY KEY)",
    ):
        reader.refuses(statement, status=403)
        writer.refuses(statement, status=403)
        analyst(statement)
    actions = sql(
        f"SELECT action FROM system.audit WHERE database = '{sql.db}' AND table_name = 'a' ORDER BY time"
    )
    assert [row["action"] for row in actions] == [
        "create table",
        "insert",
        "insert",
        "update",
        "delete",
        "drop table",
        "create table",
    ]


def test_they_follow_their_database_through_drops_and_backups(
    sql: Session, tmp_path: Path
) -> None:
    for statement in (
        EVERY_TYPE,
        ODD_ROWS,
        'CREATE VIEW z AS SELECT *, d::TEXT AS digits, f::TEXT AS float FROM "Every type"',
        'CREATE VIEW a ("Id") AS SELECT * FROM z',
    ):
        sql(statement)
    questions = (
        "SELECT * FROM a ORDER BY day",
        "SELECT * FROM information_schema.columns ORDER BY 3, 4",
        "SELECT * FROM information_schema.key_column_usage",
    )
    before = [sql(question) for question in questions]
    sql.run("backup", tmp_path / "saved")
    sql.run("verify", "--backup", tmp_path / "saved")
    sql.run("database", "drop", sql.db)
    sql.cluster.write(sql.db, "a v=1 1")
    sql(EVERY_TYPE)
    assert sql('SELECT * FROM "Every type"') == []
    sql.refuses("SELECT * FROM z", "not found")
    sql.run("database", "undrop", sql.db, "--as", f"{sql.db}_back")
    sql.run("restore", tmp_path / "saved", "--db", sql.db, "--as", f"{sql.db}_copy")
    for name in ("back", "copy"):
        assert [
            Session(sql.cluster, f"{sql.db}_{name}")(question) for question in questions
        ] == before


def test_files_are_loaded_whole_or_not_at_all(sql: Session, tmp_path: Path) -> None:
    def load(text: str, *flags: str) -> str:
        (tmp_path / "file.csv").write_text(text)
        return sql.command(
            "write", "--db", sql.db, "--table", "asset", *flags, tmp_path / "file.csv"
        ).stderr

    notes = load('id,code,kw,note\n1,007,2.5,"a,\nb"\n2,8,N/A,\n', "--key", "id")
    assert [note.split(": ", 1)[1] for note in notes.splitlines()] == [
        "cells such as NaN or N/A, which were taken as empty: 1, from line 4",
        "rows with a text of several lines, which was saved as one value: 1, from line 2",
        "columns that were saved as text: code, note",
    ]
    assert sql("SELECT * FROM asset ORDER BY id") == [
        {"id": "1", "code": "007", "kw": 2.5, "note": "a,\nb"},
        {"id": "2", "code": "8"},
    ]
    sql("DROP TABLE asset")
    sql(
        "CREATE TABLE asset (id INT PRIMARY KEY, price DECIMAL(9, 2), since DATE, seen TIMESTAMP)"
    )
    assert load("ID;Price;Since\n1;1.234,5;31.01.2020\n2;0,25;\n") == ""
    assert load("id,seen\n2,2025-07-01 12:00\n", "--zone", "Europe/Oslo") == ""
    for text, why in [
        ("id,price\n7,1\n07,2\n", "line 3 has the same primary key as line 2"),
        ("id,price\n7,1\n8,much\n", "line 3"),
        ("id,price\n7,1\n8.5,1\n", "line 3"),
        ("id,price\n7,1\n,2\n", "line 3"),
        ("id,price\n7,1\n8\n", "line 3"),
        ("id,since\n7,01/02/2020\n", "--date-order"),
        ("price\n1\n", "primary key"),
        ("id,other\n7,1\n", "other"),
    ]:
        assert why in load(text), text
    table = pyarrow.table(
        {"id": [3], "price": [Decimal("9.99")], "since": [date(2021, 2, 1)]}
    )
    pyarrow.parquet.write_table(table, tmp_path / "file.parquet")
    sql.with_grants("--write", sql.db).run(
        "write", "--db", sql.db, "--table", "asset", tmp_path / "file.parquet"
    )
    assert sql("SELECT * FROM asset ORDER BY id") == [
        {"id": 1, "price": 1234.5, "since": "2020-01-31"},
        {"id": 2, "price": 0.25, "seen": "2025-07-01T10:00:00"},
        {"id": 3, "price": 9.99, "since": "2021-02-01"},
    ]


def test_one_of_three_racers_gets_a_name(sql: Session) -> None:
    with ThreadPoolExecutor(3) as pool:
        for n in range(21):
            urls = sql.cluster.urls[n % 3 :] + sql.cluster.urls[: n % 3]
            racers = [
                pool.submit(sql.send, f"CREATE VIEW t{n} AS SELECT 1 AS view", urls[0]),
                pool.submit(
                    sql.send, f"CREATE TABLE t{n} (asset INT PRIMARY KEY)", urls[1]
                ),
                pool.submit(
                    sql.cluster.call,
                    "POST",
                    f"/api/v3/write_lp?db={sql.db}",
                    f"t{n} line=1".encode(),
                    url=urls[2],
                ),
            ]
            statuses = dict(
                zip(
                    ("view", "asset", "line"),
                    (racer.result().status for racer in racers),
                )
            )
            winner = sql(f"DESCRIBE t{n}")[0]["column_name"]
            assert statuses.pop(winner) < 300 and set(statuses.values()) == {400}


def test_a_long_statement_is_not_starved_by_short_ones(sql: Session) -> None:
    sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    sql("INSERT INTO t SELECT value, 0 FROM generate_series(1, 200000)")
    is_done = threading.Event()

    def add(url: str) -> int:
        count = 0
        while not is_done.is_set():
            count += sql("UPDATE t SET n = n + 1 WHERE id = 1", url=url)[0]["count"]
        return count

    with ThreadPoolExecutor(4) as pool:
        rivals = [pool.submit(add, url) for url in sql.cluster.urls[:2] * 2]
        try:
            sql("UPDATE t SET n = n + 1", url=sql.cluster.urls[2])
        finally:
            is_done.set()
    assert sql.value("SELECT sum(n) FROM t") == 200_000 + sum(
        it.result() for it in rivals
    )


def test_each_statement_counts_once_while_nodes_are_killed_and_paused() -> None:
    """Each appends its number to two rows on different pages, so the table shows the order of all that took effect."""
    with (
        started("--grace", "0s") as cluster,
        contextlib.ExitStack() as restarted,
    ):
        cluster.write("db", "other v=1")
        sql, is_done = Session(cluster, "db"), threading.Event()
        sql("CREATE TABLE t (id INT PRIMARY KEY, log TEXT, pad TEXT)")
        sql(
            "INSERT INTO t SELECT value, '', repeat('x', 1000) FROM generate_series(1, 900)"
        )
        # Of each: when it was sent and answered, its status, and its number or what it read.
        writes: list[tuple[float, float, int, str]] = []
        reads: list[tuple[float, float, list[str]]] = []

        def attempt(statement: str) -> Reply:
            try:
                return sql.send(statement)
            except (OSError, http.client.HTTPException):
                return Reply(504, http.client.HTTPMessage(), b"")

        def client(name: int) -> None:
            while not is_done.is_set():
                mark, sent = f"{name}.{len(writes)}", time.monotonic()
                status = attempt(
                    f"UPDATE t SET log = log || '{mark} ' WHERE id IN (1, 900)"
                ).status
                writes.append((sent, sent := time.monotonic(), status, mark))
                if (
                    reply := attempt("SELECT DISTINCT log FROM t WHERE id IN (1, 900)")
                ).status == 200:
                    [row] = reply.json()
                    reads.append((sent, time.monotonic(), row["log"].split()))

        with ThreadPoolExecutor(5) as pool:
            clients = [pool.submit(client, name) for name in range(5)]
            try:
                for node, paused in list(
                    zip(cluster.nodes, cluster.nodes[1:] + cluster.nodes)
                ) * (SEEDS // 10 + 1):
                    time.sleep(1)
                    os.kill(node["pid"], signal.SIGKILL)
                    time.sleep(0.3)
                    process = restarted.enter_context(
                        subprocess.Popen(
                            node["argv"], env=node["env"], stderr=subprocess.DEVNULL
                        )
                    )
                    restarted.callback(process.kill)
                    node["pid"] = process.pid
                    os.kill(paused["pid"], signal.SIGSTOP)
                    time.sleep(1)
                    os.kill(paused["pid"], signal.SIGCONT)
            finally:
                is_done.set()
        for finished in clients:
            finished.result()
        while (reply := attempt("SELECT log FROM t WHERE id = 1")).status in (503, 504):
            time.sleep(0.1)
        log = reply.json()[0]["log"].split()
    place = {mark: at for at, mark in enumerate(log)}
    assert len(place) == len(log) > 10
    for sent, answered, status, mark in writes:
        assert status == 504 or status == (200 if mark in place else 503), mark
        if status == 200:
            assert all(
                place.get(later, len(log)) > place[mark]
                for began, _, _, later in writes
                if began > answered
            )
            assert all(
                len(seen) > place[mark] for began, _, seen in reads if began >= answered
            )
    assert all(seen == log[: len(seen)] for _, _, seen in reads)
    print(Counter(status for _, _, status, _ in writes), len(reads))


def test_the_recipes(cluster: Cluster) -> None:
    page, sql = (
        (Path(__file__).parents[2] / "docs/use/recipes.md").read_text(),
        Session(cluster, "farm"),
    )
    for db, lines in re.findall(r"```lp (\w+)\n(.*?)```", page, re.DOTALL):
        assert (
            cluster.call("POST", f"/api/v3/write_lp?db={db}", lines.encode()).status
            == 204
        )
    recipes = re.findall(r"```sql\n(.*?)```\s*```csv\n(.*?)```", page, re.DOTALL)
    assert len(recipes) == page.count("\n## ")
    for statements, answer in recipes:
        *earlier, last = statements.split(";\n")
        for statement in earlier:
            sql(statement)
        assert sql.send(last, format="csv").body.decode() == answer
