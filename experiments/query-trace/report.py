#!/usr/bin/env python3
"""Splits the queries of a trace's last seconds by fleet and by stage: report.py FOLDER SECONDS"""

import itertools
import sys
from collections import Counter, defaultdict
from pathlib import Path

FLEETS = "phasors", "racks", "homes", "meters", "wind", "wind, wider"
# Each is named for the mark that ends it.
STAGES = [
    "bound",
    "send",
    "got",
    "catalog",
    "turn",
    "fetched",
    "applied",
    "pinned",
    "planned",
    "scanned",
    "reply",
    "tail",
    "end",
]
Mark = tuple[int, int, str, int]


def split(marks: list[Mark]) -> Counter[str]:
    """The microseconds of each stage on the way of the reply that came last."""
    replies = [it for it in marks if it[2] == "reply"]
    last, shard = replies[-1][:2] if replies else (0, -1)
    way = [it for it in marks if it[1] in (0, shard)]
    way = [it for it in way if it[2] != "tail" or it[0] > last]
    spent: Counter[str] = Counter()
    for before, mark in itertools.pairwise(way):
        spent["again" if before[2] == "again" else mark[2]] += mark[0] - before[0]
    return spent


def row(name: str, each: list[Counter[str]]) -> str:
    means = (sum(it[stage] for it in each) / len(each) for stage in [*STAGES, "again"])
    return f"{name:>40}" + "".join(f"{it / 1e3:8.2f}" for it in means)


queries: dict[int, list[Mark]] = defaultdict(list)
for path in Path(sys.argv[1]).iterdir():
    for words in map(str.split, path.read_text().splitlines()):
        if len(words) == 5:
            mark = int(words[0]), int(words[2]), words[3], int(words[4])
            queries[int(words[1])].append(mark)
ended = [sorted(it, key=lambda mark: mark[0]) for it in queries.values()]
ended = [it for it in ended if it[0][2] == "begin" and it[-1][2] == "end"]
seconds = Counter(it[0][0] // 10**6 for it in ended)
end = max(at for at, count in seconds.items() if 2 * count > max(seconds.values()))
kinds: dict[str, list[Counter[str]]] = defaultdict(list)
slowest: dict[int, list[int]] = defaultdict(list)
scans: Counter[str] = Counter()
for marks in ended:
    second = marks[0][0] // 10**6 - end
    kind = next((it[3] for it in marks if it[2] == "bound"), 10)
    if -int(sys.argv[2]) <= second < 0:
        name = FLEETS[kind // 2] + (" latest" if kind % 2 else " buckets")
        for key in name, "all":
            kinds[key].append(split(marks))
            scans[key] += sum(it[2] == "send" for it in marks)
        slowest[second].append(marks[-1][0] - marks[0][0])
print(" " * 40 + "".join(f"{it:>8}" for it in [*STAGES, "again"]))
for name, each in sorted(kinds.items()):
    each.sort(key=Counter.total)
    p50, p99 = (each[len(each) * it // 100].total() / 1e3 for it in (50, 99))
    print(
        row(f"{name}: {len(each)} x {scans[name] / len(each):.1f}, p50 {p50:.1f}", each)
    )
    print(row(f"p99 {p99:.1f}", each[len(each) * 99 // 100 :]))
tails = (sorted(it)[len(it) * 99 // 100] // 1000 for _, it in sorted(slowest.items()))
print("p99 of each second:", *tails)
