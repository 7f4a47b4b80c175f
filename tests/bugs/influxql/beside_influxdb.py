"""Prints the statements over several sources that Windlass and InfluxDB 1.6 answer differently.

    export PYTHONPATH=tests/bugs:tests/clients INFLUXD=... WINDLASS_BINARY=...
    unshare -n sh -c 'ip link set lo up; python tests/bugs/influxql/beside_influxdb.py names pages counts selectors kinds clocks'

Run it before and after a change, since some of the differences are meant.
"""

import itertools
import json
import sys
import urllib.parse
from collections.abc import Iterator
from datetime import datetime
from typing import Any

from cluster import http
from influxdb_server import influxdb
from rig import DB, T0, flat, same, started

POINTS = [
    *['a v=1,state="ok"', 'a state="idle"', "a v=7", "b,host=w,state=ok v=2", "b,host=x,state=test v=3", "b,host=y v=4", "c,host=w v=5,state=9"],
    *[f"cpu,host={host},site={site} v={v}" for v, (host, site) in enumerate(["an", "bs", "cn", "ds", "as", "en"], 1)],
    *["cpu,host=aa,site=n other=1", "cpu,site=s v=9", "mem,host=b v=1", "mem,host=f v=8", "mem,host=g v=9"],
    *["whole v=4i", "whole v=5i"],
]
# The zone, and a day on which its clocks change.
CHANGES = [("Europe/Oslo", "2025-03-30"), ("Europe/Oslo", "2025-10-26"), ("Europe/London", "2025-03-30"), ("Europe/London", "2025-10-26")]
CHANGES += [("America/New_York", "2025-03-09"), ("America/New_York", "2025-11-02"), ("Australia/Lord_Howe", "2025-04-06"), ("America/Havana", "2025-03-09")]
TIMED = [f"clock v=1 {int(datetime.fromisoformat(day + 'T00:00Z').timestamp()) + step * 600}" for _, day in CHANGES for step in range(-90, 90)]
TIMED += [f"tied,id={device} on={device != odd} {T0 + odd * 60}" for device in range(3) for odd in range(4)]


def names() -> Iterator[str]:
    inner = ["(SELECT v FROM b GROUP BY host, state)", "(SELECT v, host, state FROM b)"]
    sources = ["a, b", "b, c", "b", *inner, *[f"{table}, {it}" for table in "abc" for it in inner]]
    sources += ["b, (SELECT v, state FROM a)", "(SELECT v, state FROM a, b)", "(SELECT * FROM a, b)", f"(SELECT v, state FROM a), {inner[0]}"]
    columns = ["v, state", "state", "v, state::field", "v, state::tag", "v, host::field", "host::field", "v, host", "*", "/state|v/", "*::field"]
    columns += ["v, *::tag", "max(v), state", "max(v), host::field", "count(state)", "last(state)", "count(*)", "top(v, state, 2)"]
    for column, source, rest in itertools.product(columns, sources, ["", "GROUP BY state", "GROUP BY *", "WHERE state != 'test'"]):
        yield f"SELECT {column} FROM {source} {rest}"


def pages() -> Iterator[str]:
    inner = ["v FROM cpu", "v FROM cpu WHERE v > 2 GROUP BY host", "v FROM cpu WHERE host != 'a' GROUP BY *", "max(v) AS v FROM cpu, mem GROUP BY host, site"]
    inner += ["v FROM (SELECT v FROM cpu WHERE site = 'n') WHERE v > 1", "v FROM cpu GROUP BY host SLIMIT 2", "v FROM cpu GROUP BY host SLIMIT 1 SOFFSET 1"]
    sources = [
        "cpu, mem",
        *[f"(SELECT {it})" for it in inner],
        f"mem, (SELECT {inner[2]})",
        f"cpu, (SELECT {inner[2]})",
        f"(SELECT v FROM mem), (SELECT {inner[1]})",
    ]
    groups = ["", "GROUP BY host", "GROUP BY site", "GROUP BY host, site", "GROUP BY *"]
    windows = ["", "SLIMIT 2", "SLIMIT 2 SOFFSET 1", "SLIMIT 1 SOFFSET 3"]
    for column, source, test, group, window in itertools.product(["v", "sum(v)"], sources, ["", "WHERE v > 2", "WHERE host != 'b'"], groups, windows):
        yield f"SELECT {column} FROM {source} {test} {group} {window}"


def counts() -> Iterator[str]:
    lists = ["SERIES EXACT CARDINALITY", "SERIES CARDINALITY", "SERIES CARDINALITY FROM b", "MEASUREMENT EXACT CARDINALITY", "MEASUREMENT CARDINALITY"]
    lists += ["TAG KEY CARDINALITY", "TAG VALUES CARDINALITY WITH KEY = host", "FIELD KEY CARDINALITY", "SERIES", "SERIES FROM b"]
    tests = ["v > 1", "v != 1", "v = 0", "other = 1", "state = 'ok'", "state != 'ok'", "state = ''", "state =~ /.*/", "state !~ /ok/", "state::tag = 'ok'"]
    tests += ["v > 1 OR host = 'a'", "host = 'a'", "host = 'zz'", "host != 'a'", "host::field = 'a'", "none = ''", "none != 1", "_name = 'cpu'"]
    for listed, test in itertools.product(lists, tests):
        yield f"SHOW {listed} WHERE ({test})" + ("" if "CARDINALITY" in listed else " AND time > 0")


def selectors() -> Iterator[str]:
    inner = "(SELECT last(v) AS v FROM cpu GROUP BY host)"
    yield from [f"SELECT v FROM {inner}{rest}" for rest in (" ORDER BY time ASC", " ORDER BY time DESC", ", cpu")]
    yield from [f"SELECT {call} FROM {inner}" for call in ("elapsed(v, 1s)", "integral(v)", "difference(v)")]


def kinds() -> Iterator[str]:
    sources = ["whole", "whole, cpu", "whole, (SELECT v FROM cpu)", "cpu, (SELECT v FROM whole)", "(SELECT v FROM whole, cpu)"]
    tests = ["v / 2 = 2", "v / 2 = 2.5", "v::integer / 2 = 2", "v::field / 2 = 2", "10 / v > 2", "abs(v) / 2 = 2", "v % 2 = 1", "v & 1 = 1", "v = 5"]
    for column, source, test in itertools.product(["v", "count(v)"], sources, tests):
        yield f"SELECT {column} FROM {source} WHERE {test}"
    for call, group in itertools.product(['first("on")', 'last("on")', 'first("on"), count("on")', "first(*)"], ["", "GROUP BY time(1m)", "GROUP BY id"]):
        yield f"SELECT {call} FROM tied WHERE time >= {T0}s AND time < {T0 + 240}s {group}"


def clocks() -> Iterator[str]:
    for (zone, day), hour, minute in itertools.product(CHANGES, range(5), (0, 30, 40)):
        yield f"SELECT count(v) FROM clock WHERE time < '{day} {hour:02}:{minute:02}:00' tz('{zone}')"


def ask(statement: str) -> Any:
    status, said = http(f"{url}/query?{urllib.parse.urlencode({'db': DB, 'epoch': 's', 'q': statement})}", "", b"")
    result = json.loads(said)["results"][0] if status == 200 else {"error": str(status)}
    return result.get("error") or result.get("series", [])


def shown(answer: Any) -> Any:
    return "refused" if isinstance(answer, str) else [[series.get("name", ""), series["columns"], flat([series])] for series in answer]


with influxdb() as url, started() as rig:
    ask(f"CREATE DATABASE {DB}")
    lines = [f"{point} {T0 + second}" for second, point in enumerate(POINTS)] + TIMED * bool({"kinds", "clocks"} & set(sys.argv))
    assert http(f"{url}/write?db={DB}&precision=s", "", "\n".join(lines).encode())[0] == 204
    rig.write(lines)
    statements = [statement for kind in (names, pages, counts, selectors, kinds, clocks) if kind.__name__ in sys.argv[1:] for statement in kind()]
    for statement in statements:
        theirs, ours = shown(ask(statement)), shown(rig.ask(statement))
        if not same(theirs, ours):
            print(f"{statement} | InfluxDB {theirs} | Windlass {ours}")
    print(len(statements), "statements")
