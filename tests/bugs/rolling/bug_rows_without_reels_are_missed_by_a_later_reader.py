"""A cluster that kept no reels gets a feed, then an undo window, and then goes back a release. A reader lacks rows, or gets erased ones.

Kind: loss
Promise: P1, P8, P9
Takes: `--undo-window 0s`, and a later change of mind
Shows: never yet. It guards the places where writers begin to keep reels again, and where a lowering rewrites them
Trigger: A client writes throughout. The feed begins while slots are being trimmed and nodes are killed. The nodes restart with a window, rows are deleted, taken
    back, restored and erased, and the level is lowered. Each release then reads the feed from its first cursor. In the control there is always a window.
Cause: None is known.
"""

import itertools
import json
import random
import signal
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from cluster import previous, previous_version, product, up, wait_for
from finding import CONTROL, conclude
from network import call, read, revive, save

SECOND, START, DEVICES = 10**9, 1_740_000_000, 40
FLAGS = ["--grace=0s", "--flush-interval=1s", f"--undo-window={'1h' if CONTROL else '0s'}"]
chance, saved, ended = random.Random(1), [], threading.Event()


def expect(holds: object, what: str) -> None:
    if not holds:
        ended.set()
        conclude(True, f"not so: {what}")


def must(*words: str) -> None:
    print(*words)
    done = cluster.command(*words)
    expect(done.returncode == 0, f"windlass {' '.join(words)} succeeds ({done.stderr})")


def write() -> None:
    for n in itertools.takewhile(lambda _: not ended.wait(0.05), itertools.count()):
        lines = "\n".join(f"m,id=d{id} n={n}i,v={n * id}.5 {(START + n) * SECOND}" for id in range(DEVICES))
        wait_for(
            "a write", lambda: ended.is_set() or call(cluster, chance.choice(cluster.nodes), "POST", "/api/v3/write_lp?db=plant&precision=ns", lines)[0] == 204
        )  # noqa: B023
        saved.extend([] if ended.is_set() else [n])


def feed(cursor: str) -> tuple[list[dict], str]:
    for _ in range(200):
        status, text = call(cluster, chance.choice(cluster.nodes), "GET", "/api/feed?" + urllib.parse.urlencode({"db": "plant", "cursor": cursor}))
        if status == 200:
            lines = [json.loads(it) for it in text.splitlines()]
            return [it for it in lines if "time" in it], lines[-1]["cursor"]
        expect(status in (0, 503), f"the feed answers ({status} {text})")
        time.sleep(0.3)
    expect(False, "the feed answers in time")


def check_feed(cursor: str, first: int, last: int, erased: bool) -> None:
    found = set()
    print(f"the feed from {first} to {last}")
    while ("m", "d0", last) not in found:
        rows, cursor = feed(cursor)
        found |= {(it["table"], it["tags"]["id"], it["fields"]["n"]) for it in rows}
        expect(all(it["fields"]["v"] == it["fields"]["n"] * int(it["tags"]["id"][1:]) + 0.5 for it in rows if it["table"] == "m"), "the feed has the values")
    expect({("m", f"d{id}", n) for id in range(DEVICES) for n in range(first, last)} <= found, "the feed skips nothing")
    expect(not erased or all(it[0] != "secret" for it in found), "the feed has no erased row")


def count(db: str, table: str, condition: str = "true") -> int:
    return (read(cluster, cluster.nodes[0], db, f"SELECT count(*) AS n FROM {table} WHERE {condition}") or [{"n": -1}])[0]["n"]


def kill_in_turn() -> None:
    for node in cluster.nodes:
        time.sleep(chance.random() * 3)
        node.stop(signal.SIGKILL)
        revive(cluster)


with up("--nodes", "3", "--store-nodes", "1", "--", *FLAGS) as cluster, ThreadPoolExecutor(1) as pool:
    writing = pool.submit(write)
    try:
        time.sleep(14)
        start, first = feed("")[1], len(saved) + 1
        for table in ("secret", "kept"):
            save(cluster, cluster.nodes[0], "plant", "\n".join(f"{table},id=s{n} n={n}i 1" for n in range(50)))
        kill_in_turn()
        time.sleep(12)
        check_feed(start, first, saved[-1], False)
        for node in cluster.nodes:
            node.entry["argv"] = ["--undo-window=1h" if it.startswith("--undo-window") else it for it in node.entry["argv"]]
            node.restart(product())
        time.sleep(3)
        before = len(saved)
        save(cluster, cluster.nodes[0], "plant", "secret,id=late n=1i 2")
        time.sleep(2)
        moment = datetime.now(UTC).isoformat()
        must("delete", "--db", "plant", "kept", "--tag", "id=s7")
        must("delete", "--db", "plant", "secret", "--start", "1970-01-01T00:00:00Z", "--now")
        time.sleep(12)
        must("undelete", "--db", "plant", "kept")
        must("restore", "--db", "plant", "--at", moment, "--as", "copy")
        expect([count("plant", "kept"), count("copy", "secret"), count("copy", "m", f"n < {before}")] == [50, 0, before * DEVICES], "the past is whole")
        must("upgrade", "lower", "--to", previous_version())
        check_feed(start, first, saved[-1], True)
        for node in cluster.nodes:
            node.restart(previous())
        last = saved[-1]
        check_feed(start, first, last, True)
    finally:
        ended.set()
    writing.result()
    expect(count("plant", "m", f"n <= {last}") == (last + 1) * DEVICES, "every row is there")
    cluster.binary = previous()
    must("verify")
conclude(False, f"{len(saved) * DEVICES} rows were right for every reader")
