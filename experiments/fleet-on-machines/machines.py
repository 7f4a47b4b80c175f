#!/usr/bin/env python3
"""Adds up the records of all machines in FOLDER between two Unix times.

machines.py FOLDER shares FROM TO          where the machines' time went
machines.py FOLDER events FROM TO [TEXT]   the logs, with lines that differ only in their values as one
machines.py FOLDER loops FROM TO           each spell in which an event loop had no rest
machines.py FOLDER slow FROM TO            the slow requests, by when they ended
machines.py FOLDER counts FROM TO          how fast the metrics rose
"""

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

folder, verb = Path(sys.argv[1]), sys.argv[2]
begin, end = map(float, sys.argv[3:5])
Line = dict[str, Any]


def lines(path: Path) -> list[Line]:
    return [json.loads(it) for it in path.open() if it.endswith("}\n")]


def steps() -> Iterator[tuple[str, Line, Line]]:
    for path in sorted(folder.rglob("*.samples")):
        known: dict[str, float] = {}
        for a, b in pairwise(lines(path)):
            known = known | a["metrics"] if a["pid"] == b["pid"] else {}
            if begin < b["time"] <= end and a["pid"] == b["pid"]:
                yield path.stem, a | {"metrics": known}, b


def shares() -> None:
    spent = defaultdict[str, Counter[str]](Counter)
    for name, a, b in steps():
        machine = [y - x for x, y in zip(a["machine"], b["machine"])]
        user, system = (y - x for x, y in zip(a["process"], b["process"]))
        ran, waited = ((y - x) / 10 for x, y in zip(a["loop"], b["loop"]))
        others = (
            sum(machine)
            - machine[1]
            - machine[3]
            - machine[4]
            - machine[7]
            - user
            - system
        )
        spent[name].update(
            all=sum(machine),
            span=(b["time"] - a["time"]) * 100,
            user=user,
            system=system,
            others=others,
            sampler=machine[1],
        )
        spent[name].update(
            iowait=machine[4],
            stolen=machine[7],
            idle=machine[3],
            loop=ran,
            queued=waited,
        )
        spent[name].update(
            disk=(b["disk"] - a["disk"]) / 10,
            homes=b["metrics"].get("shards", a["metrics"].get("shards", 0)) > 0,
            steps=1,
        )
    kinds = defaultdict[str, list[str]](list)
    for name, it in spent.items():
        kinds[
            "store"
            if name[0] == "s"
            else "homes"
            if it["homes"] > it["steps"] / 4
            else "others"
        ].append(name)
    busiest = sorted(spent, key=lambda it: -spent[it]["loop"] / spent[it]["span"])[:4]
    for kind, names in [*kinds.items(), *((it, [it]) for it in busiest)]:
        total = sum((spent[it] for it in names), Counter[str]())
        cores = sum(
            (spent[it]["user"] + spent[it]["system"]) / spent[it]["span"]
            for it in names
        )
        print(
            f"{kind:6} x{len(names):<3} {cores:5.2f} cores;",
            *(
                f"{key} {total[key] / total['all']:.1%}"
                for key in (
                    "user",
                    "system",
                    "others",
                    "sampler",
                    "iowait",
                    "stolen",
                    "idle",
                )
            ),
            *(
                f"| {key} {total[key] / total['span']:.1%}"
                for key in ("loop", "queued", "disk")
            ),
        )


def loops() -> None:
    spells: list[tuple[float, str, list[float]]] = []
    for name, a, b in steps():
        span = b["time"] - a["time"]
        ran, waited = ((y - x) / 1000 for x, y in zip(a["loop"], b["loop"]))
        stolen = (b["machine"][7] - a["machine"][7]) / 100
        if ran + waited > 0.8 * span or span > 0.5:
            if not (
                spells
                and spells[-1][1] == name
                and a["time"] - spells[-1][0] - spells[-1][2][0] < 0.05
            ):
                spells.append((a["time"], name, [0, 0, 0, 0]))
            spells[-1][2][:] = map(sum, zip(spells[-1][2], (span, ran, waited, stolen)))
    for at, name, times in sorted(sorted(spells, key=lambda it: -it[2][0])[:50]):
        print(
            f"{at - begin:7.2f} {name:5}",
            *(
                f"{key} {it:.2f}"
                for key, it in zip(("for", "ran", "queued", "stolen"), times)
            ),
        )


def counts() -> None:
    rises = defaultdict[str, Counter[str]](Counter)
    for name, a, b in steps():
        for key, value in b["metrics"].items():
            if re.search("_total|_count|_sum", key) and a["metrics"]:
                rises[name[0] + " " + key][name] += (
                    value - a["metrics"].get(key, 0)
                ) / (end - begin)
    for key, each in sorted(rises.items()):
        if each.total() > 0.2:
            print(
                f"{key} {each.total():.4g}; {each.most_common(1)[0][0]} {max(each.values()):.3g}"
            )


def events() -> None:
    found = []
    for path in folder.rglob("*.log"):
        for line in path.open(errors="replace"):
            if (
                line[:2] == "20"
                and begin
                <= (at := datetime.fromisoformat(line[:27]).timestamp())
                <= end
            ):
                found.append(
                    (at - begin, path.stem, line[28:].split(": ", 1)[-1].strip())
                )
    groups: list[list[tuple[float, str, str]]] = []
    latest: dict[str, list[tuple[float, str, str]]] = {}
    for at, name, text in sorted(
        it for it in found if re.search("".join(sys.argv[5:]), f"{it[1]} {it[2]}")
    ):
        key = (
            text
            if text.startswith("TOPO")
            else re.sub(r"[\d.]+", "", re.split(r" \w+=", text)[0])
        )
        if key not in latest or at - latest[key][-1][0] > 0.5:
            groups.append([])
            latest[key] = groups[-1]
        latest[key].append((at, name, text))
    for group in groups:
        times = "/".join(
            f"{group[int(it * (len(group) - 1))][0]:.2f}" for it in (0.5, 0.9, 1)
        )
        print(
            f"{group[0][0]:7.2f}",
            f"x{len(group)} {times}" if group[1:] else "",
            group[0][1],
            group[0][2][:150],
        )


def slow() -> None:
    ended = defaultdict[float, list[Line]](list)
    for second in lines(next(folder.rglob("seconds.jsonl"))):
        for it in second["slow"]:
            if (
                begin <= it["due"] <= end
                and it["millis"] > 250
                and len(it["tried"]) == 1
            ):
                ended[(it["due"] + it["millis"] / 1000 - begin) // 0.25 * 0.25].append(
                    it
                )
    for at, some in sorted(ended.items()):
        tops = (
            Counter(it[key] for it in some).most_common(3)
            for key in ("class", "database", "node")
        )
        print(
            f"{at:7.2f} x{len(some)} most {max(it['millis'] for it in some)}",
            *(" ".join(f"{k}:{v}" for k, v in it) + ";" for it in tops),
        )


globals()[verb]()
