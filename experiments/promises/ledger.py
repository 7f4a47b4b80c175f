"""Many clients that overwrite, delete, read, follow and restore the same few rows."""

from __future__ import annotations

import itertools
import json
import time
from datetime import UTC, datetime
from typing import Any
from urllib.parse import urlencode

import paho.mqtt.client as mqtt
import pyarrow as pa
import ways
from cells import EPOCH, FIELDS, SERIES, TABLES, value

from client import MQTT_PORT, Client, call, query, stamp

FOREVER = 10**6
TYPES = {"f": "float64", "s": "utf8"}


def create(port: int) -> None:
    assert (
        call(port, "POST", "/api/v3/configure/database", {"db": "plant"}).status < 300
    )
    for table in [*TABLES, "mq"]:
        fields = [{"name": name, "type": TYPES.get(name, "int64")} for name in FIELDS]
        body = {"db": "plant", "table": table, "tags": ways.TAGS, "fields": fields}
        reply = call(port, "POST", "/api/v3/configure/table", body)
        assert reply.status < 300, reply


def frame(write: int, table: str, rows: list[Any]) -> Any:
    columns = {
        "time": pa.array([(EPOCH + at) * 10**9 for _, at, _ in rows], "timestamp[ns]"),
        "site": [SERIES[series][0] for series, _, _ in rows],
        "id": [SERIES[series][1] for series, _, _ in rows],
    }
    for name in sorted({name for _, _, names in rows for name in names}):
        columns[name] = [
            value(write, (table, series, at), name) if name in names else None
            for series, at, names in rows
        ]
    return pa.table(columns)


def present(client: Client) -> int:
    """Moves on, so that most values are never overwritten and a loss stays visible."""
    return int(time.time() - (client.plan.folder / "begun").stat().st_mtime) + 10


def write(client: Client, number: int) -> None:
    pick = client.random
    for write in itertools.count(number * 100_000 + 1):
        if not client.running():
            return
        way = pick.choice(list(ways.ALL if client.all_new() else ways.OLD))
        table, now, keys = pick.choice(TABLES), present(client), set()
        for _ in range(pick.choice([1, 1, 2, 3, 6, 24])):
            age = pick.randrange(now if pick.random() < 0.1 else 4)
            keys.add((pick.randrange(len(SERIES)), now - age))
        names, mixed = pick.sample(FIELDS, pick.randint(1, 4)), pick.random() < 0.3
        if way != "copy" and pick.random() < 0.2:
            names.append(f"n{now // 2}")
        rows = [
            (*key, pick.sample(names, pick.randint(1, len(names))) if mixed else names)
            for key in sorted(keys)
        ]
        data, start = frame(write, table, rows), time.monotonic()
        reply = ways.ALL[way](client.port(), "plant", table, data)
        facts = {"id": write, "way": way, "table": table, "rows": rows}
        client.add("write", start, **facts, **reply.facts())
        time.sleep(pick.uniform(0, 0.2))


def publish(client: Client) -> None:
    """A message may be saved twice, so each has a row to itself."""
    broker = mqtt.Client(protocol=mqtt.MQTTv5)
    broker.connect("127.0.0.1", MQTT_PORT)
    broker.loop_start()
    for n in itertools.count():
        if not client.running():
            return
        write, rows = 9_000_000 + n, [(n % 12, n // 12, FIELDS)]
        body, start = ways.lines("mq", frame(write, "mq", rows)), time.monotonic()
        broker.publish(f"plant/{n % 12}", body, qos=1).wait_for_publish()
        facts = {"id": write, "way": "mqtt", "table": "mq", "rows": rows}
        client.add("write", start, **facts, status=202)
        time.sleep(0.04)


def delete(client: Client) -> None:
    pick = client.random
    while client.running():
        table, now = pick.choice(TABLES), present(client)
        series, first = pick.randrange(12), now - pick.randrange(pick.choice([5, now]))
        # Only one table loses its past, so the feed and the restores of the others are exact.
        final = table == "l2" and pick.random() < 0.5
        body = {"db": "plant", "table": table, "tags": {"id": SERIES[series][1]}}
        span = {"start": stamp(EPOCH + first), "stop": stamp(EPOCH + first + 3)}
        span = {key: text + "Z" for key, text in span.items()}
        start = time.monotonic()
        reply = call(
            client.port(), "POST", "/api/v3/delete", body | span | {"now": final}
        )
        if reply.status == 200:
            final = not (reply.json() or {}).get("undo_until")
        scope = {"table": table, "series": series, "first": first, "last": first + 2}
        client.add("delete", start, **scope, final=final, **reply.facts())
        time.sleep(pick.uniform(0, 1))


def select(port: int, db: str, scope: dict[str, Any]) -> dict[str, Any]:
    first, last = stamp(EPOCH + scope["first"]), stamp(EPOCH + scope["last"])
    sql = f"SELECT * FROM {scope['table']} WHERE time BETWEEN '{first}Z' AND '{last}Z'"
    if scope["series"] is not None:
        site, device = SERIES[scope["series"]]
        sql += f" AND id = '{device}'" + f" AND site = '{site}'" * (scope["first"] % 2)
    reply = query(port, db, sql)
    return scope | reply.facts() | {"found": reply.json()}


def whole(table: str) -> dict[str, Any]:
    return {"table": table, "series": None, "first": 0, "last": FOREVER}


def read(client: Client) -> None:
    pick = client.random
    while client.running():
        scope, chance = whole(pick.choice(TABLES)), pick.random()
        if chance > 0.01:
            scope["first"] = present(client) - pick.choice([3, 4, 12, 13])
        if chance > 0.3:
            scope["series"] = pick.randrange(len(SERIES))
        start = time.monotonic()
        client.add("read", start, **select(client.port(), "plant", scope))
        time.sleep(pick.uniform(0, 0.2))


def read_all(client: Client, port: int, table: str) -> None:
    """When the cluster is calm, and the subscriber has had time."""
    start = time.monotonic()
    client.add("read", start, **select(port, "plant", whole(table)), closing=True)


def restore(client: Client) -> None:
    for n in itertools.count():
        time.sleep(client.random.uniform(4, 10))
        if not client.running():
            return
        ago = client.random.uniform(2, max(2, present(client) - 12))
        moment, wall = time.monotonic() - ago, time.time() - ago
        at = datetime.fromtimestamp(wall, UTC).isoformat()
        body, start = {"db": "plant", "at": at, "as": f"copy{n}"}, time.monotonic()
        reply = call(client.port(), "POST", "/api/v3/restore", body)
        reads = []
        if reply.status == 200:
            reads = [select(client.port(), f"copy{n}", whole(it)) for it in TABLES]
            path = f"/api/v3/configure/database?db=copy{n}&now=true"
            call(client.port(), "DELETE", path)
        facts = {"moment": moment, "reads": reads, "answer": reply.json()}
        client.add("restore", start, **facts, **reply.facts())


def feed_path(table: str, cursor: str) -> str:
    keys = {"db": "plant", "table": table, "cursor": cursor, "wait": int(bool(cursor))}
    return "/api/feed?" + urlencode(keys)


def follow(client: Client, table: str, laziness: float) -> None:
    """A lazy consumer reads from the past, after the writers have trimmed their streams."""
    cursor = ""
    time.sleep(client.plan.feed_after)
    while True:
        last, start = (client.plan.folder / "calm").exists(), time.monotonic()
        reply = call(client.port(), "GET", feed_path(table, cursor))
        found = []
        if reply.status == 200:
            *found, tail = map(json.loads, reply.text.splitlines())
            cursor = tail["cursor"]
        facts = {"table": table, "found": found, "caught_up": reply.caught_up}
        client.add("feed", start, **facts, **reply.facts())
        if reply.status in (400, 410) or (last and reply.caught_up):
            return
        rest = time.monotonic() + (laziness if reply.caught_up else 0.1)
        while time.monotonic() < rest and client.running():
            time.sleep(0.1)
        time.sleep(0.05)
