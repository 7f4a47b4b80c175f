"""A column that was declared as `TIMESTAMPTZ` is a plain `TIMESTAMP` in a restored copy, and after a stay at the previous release.

Kind: wrong
Promise: TZ5 (`AT TIME ZONE` of "a `timestamptz`" is `tz(x, zone)`, docs/reference/times.md), and that a copy or a roll changes no answer
Takes: plain use
Shows: always, on 0.9.0.
Trigger: the tables are made under an older coordinator, backed up by that release, and restored. The control casts each column to its type again.
Expected: Berlin's clock. A table that the older release has made anew with a `TIMESTAMP` is read as one.
Cause: that of bug_stored_timestamptz_is_moved_by_at_time_zone.py. The declared type is now a note, which older releases must carry along.
"""

import json

from cluster import http, previous, product, up, wait_for
from finding import CONTROL, conclude

TABLES = {"kept": "00:30", "remade": "22:30"}


def post(statement: str, node: int) -> None:
    status, body = http(f"{cluster.nodes[node].url}/api/v3/query_sql", cluster.token, json.dumps({"db": "d", "q": statement}).encode(), 60)
    assert status == 200, (statement, status, body)


def make(table: str, kind: str, node: int) -> None:
    post(f"CREATE TABLE {table} (id TEXT PRIMARY KEY, began {kind})", node)
    post(f"INSERT INTO {table} VALUES ('j1', '2025-07-02 00:30:00+02:00')", node)


def clock(db: str, table: str) -> str:
    began = "began::timestamptz" if CONTROL and table == "kept" else "began"
    status, rows = cluster.query(db, f"SELECT to_char({began} AT TIME ZONE 'Europe/Berlin', 'HH24:MI') AS clock FROM {table}")
    assert status == 200, rows
    return rows[0]["clock"]


with up("--nodes", "2", "--store-nodes", "1", "--", "--memory", "512MiB", binary=previous()) as cluster:
    assert cluster.write("d", "flow litres=1 1") == 204
    cluster.nodes[1].restart(product())
    for table in [*TABLES, "dropped"]:
        make(table, "TIMESTAMPTZ", 1)
    post("DROP TABLE dropped", 1)
    cluster.nodes[1].restart(previous())
    post("DROP TABLE remade", 1)
    make("remade", "TIMESTAMP", 1)
    place = cluster.folder / "backup"
    assert (done := cluster.command("backup", place)).returncode == 0, done
    for node in cluster.nodes:
        node.restart(product())
    cluster.binary = product()
    wait_for("the raise", lambda: cluster.command("upgrade", "finalize").returncode == 0)
    assert (done := cluster.command("restore", place, "--db", "d", "--as", "copy")).returncode == 0, done
    clocks = {db: {table: clock(db, table) for table in TABLES} for db in ("d", "copy")}
conclude(any(found != TABLES for found in clocks.values()), str(clocks))
