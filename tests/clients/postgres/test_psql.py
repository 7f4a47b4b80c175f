"""psql: simple queries, and the commands that read pg_catalog."""

import subprocess

import pytest
from addresses import uri
from local_cluster import Cluster


def psql(cluster: Cluster, db: str, *commands: str) -> list[str]:
    flags = [f"--command={command}" for command in commands]
    argv = ["psql", "-XAqt", uri(cluster, db), *flags]
    done = subprocess.run(argv, text=True, capture_output=True, timeout=60, check=False)
    return (done.stdout + done.stderr).splitlines()


COLUMNS = [
    "Starts|bigint|||",
    "brake|boolean|||",
    "id|text|||",
    "kw|double precision|||",
    "state|text|||",
    "time|timestamp without time zone||not null|",
]


@pytest.mark.parametrize(
    ("command", "shown"),
    [
        (
            "SELECT * FROM turbine ORDER BY time DESC, id LIMIT 1",
            ["3|f|WT1|103|run|2025-03-01 00:01:30"],
        ),
        ("SELECT 1, 1; SELECT ';'; ;", ["1|1", ";"]),
        ("SELECT count(*) FROM public.turbine", ["8"]),
        ("SELECT kw, kw, kw::text FROM turbine ORDER BY kw LIMIT 1", ["100|100|100.0"]),
        ("SELECT current_user, 1 + - -1", ["anyone|2"]),
        ("SHOW TIME ZONE", ["UTC"]),
        (
            "SELECT current_user, current_schema, quote_ident('a''''b')",
            ["anyone|public|\"a''b\""],
        ),
        ("SELECT count(*) FROM pg_index", ["0"]),
        (
            "SELECT attrelid::regclass, attname FROM pg_attribute WHERE attrelid = 'public.turbine'::regclass AND atttypid = 'float8'::regtype",
            ["turbine|kw"],
        ),
        (r"\dt", ["public|turbine|table|windlass"]),
        (r"\d", ["public|turbine|table|windlass"]),
        (r"\dt+", ["public|turbine|table|windlass|permanent|||"]),
        (r"\dn", ["public|windlass"]),
        (r"\d turbine", COLUMNS),
        (r"\d+ turbine", [f"{column}|plain|||" for column in COLUMNS]),
        ("LISTEN news", ["ERROR:  LISTEN is not supported"]),
        (
            "SET TIME ZONE 'Europe/Oslo'",
            ['ERROR:  setting TimeZone to "Europe/Oslo" is not supported'],
        ),
    ],
)
def test_command(cluster: Cluster, farm: str, command: str, shown: list[str]) -> None:
    assert psql(cluster, farm, command) == shown


def test_databases_are_listed(cluster: Cluster, farm: str) -> None:
    assert farm in [line.split("|")[0] for line in psql(cluster, farm, r"\l")]


def test_rows_come_through_a_cursor(cluster: Cluster, farm: str) -> None:
    shown = psql(
        cluster, farm, r"\set FETCH_COUNT 3", "SELECT kw FROM turbine ORDER BY kw"
    )
    assert shown == [str(100 * n + step) for n in (1, 2) for step in range(4)]


def test_names_with_one_hash_are_told_apart(cluster: Cluster, db: str) -> None:
    cluster.write(db, "t21167487 a=1\nt327308108 b=1")
    assert psql(cluster, db, "SELECT pg_oid('t21167487') = pg_oid('t327308108')") == [
        "t"
    ]
    shown = psql(cluster, db, r"\d t21167487", r"\d t327308108")
    assert [line.split("|")[0] for line in shown] == ["a", "time", "b", "time"]
