"""Rows of awkward keys and values, to try how they are packed: each must come back bit for bit."""

from __future__ import annotations

import io
import itertools
import json
import math
import random
import struct
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlencode

import pyarrow as pa
from cells import EPOCH
from record import Op, Verdict, of, saved

from client import Client, call, query, stamp

TABLES = ["t0", "t1", "t2"]
TYPES = {"t": "int64", "i": "int64", "u": "uint64", "f": "float64", "b": "bool"}
Row = dict[str, Any]


def maker(pick: random.Random, kind: str) -> Callable[[], Any]:
    """A column that is constant, narrow, at an edge of its type, or has outliers."""
    bits, shift = (
        pick.choice([0, 1, 3, 8, 17, 27, 28, 31, 32, 64]),
        pick.choice([0, 0, 1, 4, 28, 32]),
    )
    base = pick.choice(
        [
            0,
            -1,
            2**27,
            -(2**27),
            2**29,
            2**31,
            2**32,
            2**53,
            2**63,
            pick.getrandbits(64),
        ]
    )
    outliers, scale = (
        pick.choice([0, 0, 0.03, 0.5]),
        pick.choice([1, 8, 10, 1000, 10**9, 0]),
    )

    def make() -> Any:
        word = base + (pick.getrandbits(bits) - 2**bits // 2 << shift)
        word = (
            pick.getrandbits(64) >> pick.randrange(64)
            if pick.random() < outliers
            else word
        ) % 2**64
        signed = word - (word >> 63 << 64)
        match kind:
            case "u":
                return word
            case "i":
                return signed
            case "b":
                return bool(word >> shift & 1)
            case "s":
                return f"é{word:x}"[: word % 19] * (1 + 300 * (word % 97 == 1))
        number = (
            signed / scale
            if scale
            else struct.unpack("<d", word.to_bytes(8, "little"))[0]
        )
        return number if math.isfinite(number) else -0.0

    return make


def namer(pick: random.Random) -> Callable[[], str]:
    form = pick.choice(
        ["#", "dev-##", "########-####-####", "é#x#é", "#" * 127, "#" * 129, "fade##"]
    )
    letters = pick.choice(["0123456789abcdef", "0123456789ABCDEF", "01", "09afAFgG"])
    longer = pick.choice([0, 0, 0.2])
    return lambda: "".join(
        pick.choice(letters) if it == "#" else it
        for it in form + "#" * (pick.random() < longer)
    )


def batch(number: int) -> list[Row]:
    """All its rows lie in the second that has its number, and each has a time of its own."""
    pick = random.Random(number)
    rows: list[Row] = []
    for _ in range(pick.choice([1, 1, 3])):
        kinds = pick.choice(["iufffbs", "f", "if"])
        names = [
            f"{pick.choice(kinds)}{n}"
            for n in range(pick.choice([1, 2, 5, 15, 17, 40]))
        ]
        table, fields = (
            pick.choice(TABLES),
            {name: maker(pick, name[0]) for name in names},
        )
        tags = {
            tag: namer(pick) for tag in pick.sample(["x", "y", "z"], pick.randrange(4))
        }
        key, run, gaps = (
            dict[str, str](),
            pick.choice([1, 1, 3, 50]),
            pick.choice([0, 0, 0.05]),
        )
        for n in range(pick.choice([1, 2, 3, 4, 11, 33, 100])):
            if n % run == 0:
                key = {
                    tag: key.get(tag, "") if pick.random() < 0.5 else "" for tag in tags
                }
                key = {tag: kept or tags[tag]() for tag, kept in key.items()}
            values = {
                name: make()
                for name, make in fields.items()
                if name == names[0] or pick.random() >= gaps
            }
            rows.append(
                {"table": table, "at": len(rows) + 1, "tags": key, "fields": values}
            )
    return rows


def line(number: int, row: Row) -> str:
    def spelt(name: str, value: Any) -> str:
        return f"{name}={json.dumps(value, ensure_ascii=False)}{name[0] * (name[0] in 'iu')}"

    key = ",".join(
        [row["table"], *(f"{tag}={value}" for tag, value in row["tags"].items())]
    )
    fields = ",".join(spelt(*field) for field in row["fields"].items())
    return f"{key} {fields} {(EPOCH + number) * 1000 + row['at']}"


def look(client: Client, first: int, last: int) -> None:
    for table in TABLES:
        span = (
            f"time >= '{stamp(EPOCH + first)}' AND time < '{stamp(EPOCH + last + 1)}'"
        )
        start = time.monotonic()
        reply = query(client.port(), "odd", f"SELECT * FROM {table} WHERE {span}")
        scope = {"table": table, "first": first, "last": last}
        client.add("odd read", start, **scope, found=reply.json(), **reply.facts())


def as_lines(number: int, rows: list[Row]) -> list[tuple[str, bytes]]:
    body = "\n".join(line(number, row) for row in rows).encode()
    return [("/api/v3/write_lp?db=odd&precision=ms", body)]


def as_arrow(number: int, rows: list[Row]) -> list[tuple[str, bytes]]:
    requests = []
    for table, group in itertools.groupby(rows, lambda row: row["table"]):
        cells = [
            {"time": (EPOCH + number) * 1000 + row["at"]} | row["tags"] | row["fields"]
            for row in group
        ]
        names = sorted({name for row in cells for name in row})
        schema = pa.schema((name, TYPES.get(name[0], "string")) for name in names)
        body = io.BytesIO()
        with pa.ipc.new_stream(body, schema) as stream:
            stream.write_table(pa.Table.from_pylist(cells, schema))
        tags = ",".join(name for name in names if name in "xyz")
        path = f"/api/v3/write_table?db=odd&table={table}&precision=ms&tags={tags}"
        requests.append((path, body.getvalue()))
    return requests


def send(client: Client, number: int, rows: list[Row]) -> None:
    """Sends them until they are acknowledged."""
    form = client.random.choice([as_lines, as_arrow]) if client.all_new() else as_lines
    for path, body in form(number, rows):
        while True:
            start = time.monotonic()
            reply = call(client.port(), "POST", path, body)
            client.add("odd write", start, number=number, **reply.facts())
            if reply.status not in (0, 503, 504):
                break
            time.sleep(0.3)


def feed(client: Client, cursor: str) -> Iterator[Any]:
    for _ in range(500):
        start = time.monotonic()
        reply = call(
            client.port(),
            "GET",
            "/api/feed?" + urlencode({"db": "odd", "cursor": cursor}),
        )
        found = (
            [json.loads(it) for it in reply.text.splitlines()]
            if reply.status == 200
            else []
        )
        client.add(
            "odd feed", start, found=found, caught_up=reply.caught_up, **reply.facts()
        )
        if found:
            yield (cursor := found[-1]["cursor"])
        if reply.caught_up or reply.status == 410:
            return
        time.sleep(0.2 * (not found))


def drive(client: Client) -> None:
    """The feed is read only at the end, so its rows come from the past, in their last form."""
    first = client.plan.seed * 10_000
    send(
        client,
        -1,
        [{"table": it, "at": 1, "tags": {}, "fields": {"f0": 0}} for it in TABLES],
    )
    time.sleep(client.plan.feed_after)
    cursor = next(feed(client, ""))
    for number in itertools.count(first):
        if not client.running():
            break
        send(client, number, batch(number))
        if client.random.random() < 0.3:
            look(
                client,
                *[client.random.choice([number, client.random.randint(first, number)])]
                * 2,
            )
        time.sleep(0.1)
    list(feed(client, cursor))
    look(client, first, number)


def exact(table: str, at: str, values: Row) -> str:
    time = at if "." in at else f"{at}.000"
    return repr(
        (
            table,
            time,
            sorted((name, it) for name, it in values.items() if name != "time"),
        )
    )


def check(ops: list[Op], verdict: Verdict) -> None:
    def compare(rule: str, want: set[str], got: set[str]) -> None:
        verdict.checked["awkward rows"] += len(want)
        if want != got:
            odd = f"lacks {len(want - got)}: {sorted(want - got)[:1]}, has {sorted(got - want)[:1]}"
            verdict.fail(rule, odd)

    sent: dict[tuple[str, int], set[str]] = {}
    for op in of(ops, "odd write"):
        if op["status"] == 400:
            verdict.fail("a sound line is refused", str(op))
        for row in batch(op["number"]) if saved(op) and op["number"] >= 0 else []:
            at = f"{stamp(EPOCH + op['number'])}.{row['at']:03}"
            rows = sent.setdefault((row["table"], op["number"]), set())
            rows.add(exact(row["table"], at, row["tags"] | row["fields"]))
    for op in filter(saved, of(ops, "odd read")):
        numbers = range(op["first"], op["last"] + 1)
        want = {
            row for number in numbers for row in sent.get((op["table"], number), [])
        }
        compare(
            "a row is misread",
            want,
            {exact(op["table"], it["time"], it) for it in op["found"]},
        )
    answers = of(ops, "odd feed")
    if answers and answers[-1]["caught_up"]:
        lines = [it for op in answers for it in op["found"] if "time" in it]
        got = {
            exact(it["table"], it["time"], it["tags"] | it["fields"]) for it in lines
        }
        compare("P9 a row is misdelivered", set().union(*sent.values()), got)
    elif answers:
        verdict.fail("feed has not caught up", str(answers[-1])[:400])
