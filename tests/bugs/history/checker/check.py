"""Judges a history that load.py wrote. Exits with 1 if a promise was broken."""

from __future__ import annotations

import bisect
import json
import sys
from collections import Counter, defaultdict
from math import inf

events = [json.loads(line) for line in open(sys.argv[1]) if line.endswith("\n")]
kinds, broken = defaultdict(list), defaultdict(list)
for event in sorted(events, key=lambda it: it["start"]):
    kinds[event["kind"]].append(event)


def brief(event: dict) -> str:
    return f"{event['kind']}@{event['node']}[{event['start']:.3f},{event['end']:.3f}]={event['status']}"


def is_saved(event: dict) -> bool:
    return event["status"] in (200, 204) or event["status"] == 400 and event.get("bad", False)


def is_refused(event: dict) -> bool:
    """Nothing was done, or ever will be."""
    return event["status"] in (-1, 400, 404, 409, 503) and not is_saved(event)


def answered(kind: str) -> list[dict]:
    return [it for it in kinds[kind] if it["status"] == 200]


def check_cells() -> None:
    """Each cell is a register with unique values. An erasure writes 'absent'."""
    writes, erasures, sights, absences = defaultdict(dict), defaultdict(list), defaultdict(lambda: defaultdict(list)), defaultdict(list)
    of_table = defaultdict(set)
    for write in kinds["write"]:
        for table, series, at, field, value in write["cells"]:
            writes[write["db"], table, series, at, field][value] = write
            of_table[write["db"], table].add((write["db"], table, series, at, field))
    for it in kinds["erase"]:
        for cell in of_table[it["db"], it["table"]] if not is_refused(it) else []:
            if it["series"] in (None, cell[2]) and it["times"][0] <= cell[3] < it["times"][1] and it["field"] in (None, cell[4]):
                erasures[cell].append(it)
    for read in answered("read"):
        shown = {}
        if len({(series, at) for series, at, _ in read["rows"]}) < len(read["rows"]):
            broken["P1 a row shows twice"].append(brief(read))
        for series, at, fields in read["rows"]:
            shown |= {(read["db"], read["table"], series, at, field): value for field, value in fields.items()}
            if not fields or read["table"] != "fields" and fields.get("a") != fields.get("b"):
                broken["W4 a line shows in part"].append(f"{brief(read)} {read['table']} {series} {at} {fields}")
        for cell, value in shown.items():
            write = writes.get(cell, {}).get(value)
            if not write or write["start"] > read["end"]:
                broken["P1 a value that nobody wrote there"].append(f"{cell}={value} {brief(read)}")
            elif is_refused(write):
                broken["W3 a refused write shows"].append(f"{cell} {brief(write)} {brief(read)}")
            else:
                sights[cell][value].append(read)
        for cell in of_table[read["db"], read["table"]]:
            if cell not in shown and read["series"] in (None, cell[2]):
                absences[cell].append(read)
    cell_of = {value: cell for cell, written in writes.items() if cell[4] == "a" for value in written}
    for read in answered("derived"):
        for value in read["values"]:
            cell = cell_of.get(value)
            if not cell or cell[:2] != (read["db"], read["table"]) or is_refused(writes[cell][value]):
                broken["Q2 a filter or aggregate shows a value that was not saved"].append(f"{value} {read['text']} {brief(read)}")
            else:
                sights[cell][value].append(read)
    for cell, written in writes.items():
        # A value was in place by `placed`, and was still, or first, in place at `lasted` or later.
        spans = []
        for value, write in written.items():
            seen = sights[cell][value]
            if is_saved(write) or seen:
                placed = min([write["end"] if is_saved(write) else inf] + [it["end"] for it in seen])
                spans.append((placed, max([write["start"]] + [it["start"] for it in seen]), write, bool(seen)))
        spans.sort(key=lambda it: it[0])
        places = [it[0] for it in spans]
        others = sorted(spans + [(it["end"], it["start"], it, False) for it in erasures[cell] if is_saved(it)], key=lambda it: it[0])
        ends = [it[0] for it in others]
        for placed, lasted, write, seen in spans:
            for their_placed, their_lasted, other, _ in (
                others[max(0, bisect.bisect(ends, min(placed, write["end"])) - 50) : bisect.bisect(ends, lasted)] if seen else []
            ):
                if other is not write and placed < their_lasted and their_placed < lasted:
                    rule = "E2 an erased value shows" if other["kind"] == "erase" else "P6/W5 a replaced value shows"
                    broken[rule].append(f"{cell} {brief(write)} shown at {lasted:.3f} after {brief(other)}")
                    break
                if not is_saved(write) and is_saved(other) and write["end"] < other["start"] and other["end"] < lasted:
                    broken["X2 a write without a clear answer applied late"].append(f"{cell} {brief(write)} shown at {lasted:.3f} after {brief(other)}")
                    break
        for read in absences[cell]:
            before = spans[: bisect.bisect(places, read["start"])]
            if before:
                write = max(before[-30:], key=lambda it: it[2]["start"])[2]
                could = [it for it in erasures[cell] if it["start"] < read["end"]]
                if not any(it["end"] > write["start"] for it in could):
                    late = [it for it in could if not is_saved(it) and it["end"] > write["start"] - 30]
                    rule = "E9 an erasure without a clear answer applied late" if late else "P1 a saved value is missing"
                    broken[rule].append(f"{cell} {brief(write)} {brief(read)} {[brief(it) for it in late[-2:]]}")


def check_counts() -> None:
    placed, sent = defaultdict(dict), {}
    for it in kinds["append"]:
        if not is_refused(it):
            sent.setdefault((it["db"], it["batch"]), it["start"])
        if is_saved(it):
            placed[it["db"]][it["batch"]] = it["end"]
    for read in sorted(answered("count"), key=lambda it: it["end"]):
        counts = {batch: (n, total) for batch, n, total in read["counts"]}
        for batch, (n, total) in counts.items():
            if n != total or n > 40 or sent.get((read["db"], batch), inf) > read["end"]:
                broken["Q2/W3 an aggregate counts too much"].append(f"{read['db']} batch {batch} {n} {total} {brief(read)}")
        for batch, at in placed[read["db"]].items():
            if batch >= read["since"] and at < read["start"] and counts.get(batch) != (40, 40):
                broken["P1/W6 an aggregate lacks rows"].append(f"{read['db']} batch {batch} has {counts.get(batch)} {brief(read)}")
        for batch in (batch for batch, it in counts.items() if it == (40, 40)):
            placed[read["db"]][batch] = min(placed[read["db"]].get(batch, inf), read["end"])


def check_names() -> None:
    writes, renames = {it["value"]: it for it in kinds["named"]}, {it["name"]: it for it in kinds["rename"]}
    for read in answered("names"):
        times = Counter(value for _, value in read["rows"])
        done = max((it["start"] for it in renames.values() if is_saved(it) and it["end"] < read["start"]), default=-inf)
        for name, value in read["rows"]:
            write, rename = writes[value], renames.get(name)
            if times[value] > 1 or is_refused(write) or rename and is_refused(rename):
                broken["W5 a value under two names, or of a refused request"].append(f"{name}={value} {brief(write)} {brief(read)}")
            elif rename and rename["end"] < write["start"] or not rename and is_saved(write) and write["end"] < done:
                rule = "E12 a value under the wrong name" + (", by a late rename" if rename and not is_saved(rename) else "")
                broken[rule].append(f"{name}={value} {brief(write)} {brief(read)} {rename and brief(rename)}")
        for value, write in writes.items():
            if value >= read["since"] and is_saved(write) and write["end"] < read["start"] and value not in times:
                broken["P1/P4 a value is missing beside renames"].append(f"{brief(write)} {brief(read)}")


def check_undone_drops() -> None:
    for final in kinds["back"]:
        counts = Counter()
        for value, n in final["rows"]:
            counts[value] += n
        for it in kinds["kept"]:
            if counts[it["value"]] not in ([10] if is_saved(it) else [0] if is_refused(it) else range(11)):
                broken["E4/W5 rows are lost or doubled by a drop that was undone"].append(f"{brief(it)} has {counts[it['value']]} of 10")


def check_the_rest() -> None:
    states = {}
    for it in kinds["catalog"]:
        if states.setdefault(it["sequence"], it["state"]) != it["state"]:
            broken["P2 two catalogs at one sequence"].append(brief(it))
    broken["Q4 an export looks whole and is not"] = [brief(it) for it in answered("export") if not it["right"]]
    broken["W8 a process exited"] = [str(it) for it in kinds["exit"]]
    broken["W7 not ready a minute after a fault"] = [str(it) for it in kinds["stuck"]]
    broken["the load script failed"] = [str(it) for it in kinds["trouble"]]
    for it in (it for kind in ("write", "append", "named", "read", "count", "erase", "rename", "export") for it in kinds[kind]):
        near = [fault for fault in kinds["fault"] if fault["start"] < it["end"] and it["start"] < fault["ready"] + 5]
        touched = any(it["node"] in fault["struck"] and fault["name"].startswith(("kill", "wipe", "pause", "restart")) for fault in near)
        if it["kind"] in ("write", "append", "named") and not touched:
            if it["status"] not in (-1, 0, 204, 400, 503, 504) or it["end"] - it["start"] > 5.5:
                broken["P5 no clean answer to a write in 5 s"].append(f"{brief(it)} {[fault['name'] for fault in near]}")
        if it["kind"] == "write" and it["status"] == (204 if it["bad"] else 400):
            broken["W1/W2 the wrong verdict on lines"].append(f"{brief(it)} {it.get('error')}")
        is_lawful = it["status"] == 404 or it["status"] == 0 and it.get("patience", 12) < 5 or "dropped" in it.get("error", "")
        if not is_saved(it) and not is_lawful and not touched and all(fault["name"].startswith("restart") for fault in near) and it["start"] < last:
            broken["P7/W7 a request failed with no unplanned fault near"].append(f"{brief(it)} {it.get('db')} {it.get('error')}")


last = kinds["fault"][-1]["ready"] if kinds["fault"] else max(it["start"] for it in kinds["write"])
check_cells()
check_counts()
check_names()
check_undone_drops()
check_the_rest()
for kind, some in kinds.items():
    print(f"{kind}: {len(some)} {dict(Counter(it['status'] for it in some if 'status' in it)) or ''}")
for rule, cases in broken.items():
    if cases:
        print(f"BROKEN {rule}: {len(cases)}", *(f"    {it[:330]}" for it in cases[:: max(1, len(cases) // 5)][:6]), sep="\n")
sys.exit(any(broken.values()))
