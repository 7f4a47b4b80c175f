"""Going back to the previous release ends the feed's cursors and the past, and is refused beside a view or a standby.

Kind: loss
Promise: P7, P8, P9
Takes: an upgrade, and a way back from it
Shows: always
Trigger: A cluster of the previous release has a view, a standby and a consumer. Both sites are rolled to this build and the level is raised, with a
    delete before that and a restored copy after it. The level is lowered, both sites go back, and the standby takes over. In the control it never rises.
Expected: The previous release has all that, restores to times before the raise and after the lowering, and takes the delete back. It refuses a restore to a
    time in between, which this build carries out.
Cause: A lowering went to level 67, which has none of those.
"""

import itertools
import json
import os
import signal
import time
from collections.abc import Callable

from cluster import previous, previous_version, product, wait_for
from finding import CONTROL, conclude
from rigs import rig_of

sites, NEW = rig_of("sites"), product()
os.environ["WINDLASS_BINARY"] = str(previous())
moments = {}


def expect(holds: object, what: str) -> None:
    if not holds:
        conclude(True, f"not so: {what}")


def roll(binary: os.PathLike, *which: sites.Site) -> None:
    for site in which:
        site.binary = binary
        for node in site.nodes:
            node.stop(signal.SIGTERM)
            node.entry["argv"][0] = str(binary)
            site.revive()
            wait_for("a node to start or exit", lambda: node.ready() or not node.alive())
            expect(node.alive(), f"{binary} starts: {open(node.entry['log']).read()[-400:]}")


def values(site: sites.Site, db: str, table: str = "t") -> object:
    rows = site.sql(db, f"SELECT v FROM {table} ORDER BY v")
    return [row["v"] for row in rows] if isinstance(rows, list) else rows


def grow_until_anchor() -> None:
    """An anchor needs a checkpoint at entry 4,096 or later, and only further entries bring the next checkpoint."""
    numbers, bucket = itertools.count(), rig_of("backup").main_bucket(east)

    def grow(entries: int) -> None:
        for number in itertools.islice(numbers, entries):
            east.save("wide", f"w{number // 500} c{number}=1 1")

    grow(4200)
    wait_for("an anchor", lambda: bucket.keys("past/catalog/root/") or grow(1), 90)


def write(value: int, meanwhile: Callable[[], None] = lambda: None) -> None:
    east.save("plant", f"t,id=a v={value}i {value}")
    meanwhile()
    time.sleep(2)
    moments[value] = sites.rfc3339(time.time())
    time.sleep(1.5)


def restored(value: int, name: str) -> object:
    status, text, _ = east.ask("POST", "/api/v3/restore", {"db": "plant", "at": moments[value], "as": name})
    return values(east, name) if status == 200 else (status, text)


with sites.pair("--grace", "0s", "--memory", "512MiB", "--undo-window", "10m", "--flush-interval", "2s") as (east, west):
    east.save("plant", "gone,id=a v=7i 1\nt,id=a v=0i 0")
    expect(east.ask("POST", "/api/v3/query_sql", {"db": "plant", "q": "CREATE VIEW seen AS SELECT v FROM t"})[0] == 200, "a view is made")
    cursor = json.loads(east.ask("GET", "/api/feed", db="plant")[1])["cursor"]
    east.must("upgrade", "hold")
    east.must("delete", "--db", "plant", "gone", "--tag", "id=a")
    write(1, grow_until_anchor)
    roll(NEW, west, east)
    level = east.status()["committed_level"]
    wait_for("the raise", lambda: CONTROL or east.command("upgrade", "finalize").returncode == 0)
    write(2)
    expect(restored(2, "copy") == [0, 1, 2], "a copy is made")
    east.must("upgrade", "lower", "--to", previous_version())
    expect(east.status()["committed_level"] == level and restored(2, "again") == [0, 1, 2], "this build restores to a time before the lowering")
    west.catch_up()
    roll(previous(), west)
    write(3)
    roll(previous(), east)
    write(4)

    expect(values(east, "plant", "seen") == [0, 1, 2, 3, 4] and values(east, "copy") == [0, 1, 2], "the view and the copy are kept")
    for value in (1, 3, 4):
        expect((got := restored(value, f"at{value}")) == [*range(value + 1)], f"the restore to row {value} has the rows up to that: {got}")
    expect(
        (got := restored(2, "between")) == [0, 1, 2] or got[0] == 409 and "needs feature level" in got[1], f"the restore in between is right, or refused: {got}"
    )
    expect(east.command("undelete", "--db", "plant", "gone").returncode == 0 and values(east, "plant", "gone") == [7], "the delete is taken back")
    fed = set()
    for _ in range(20):
        status, text, _ = east.ask("GET", "/api/feed", db="plant", cursor=cursor)
        expect(status == 200, f"the cursor goes on: {status} {text}")
        *lines, last = map(json.loads, text.splitlines())
        fed, cursor = fed | {line["fields"]["v"] for line in lines if line.get("table") == "t" and "fields" in line}, last["cursor"]
    expect(fed >= {1, 2, 3, 4}, f"the feed has every row: {fed}")
    east.must("verify")
    roll(NEW, east)
    expect(restored(2, "later") == [0, 1, 2], "this build restores to the time in between")
    roll(previous(), east)
    west.catch_up()
    west.must("standby", "switch")
    west.save("plant", "t,id=a v=5i 5")
    expect(values(west, "plant", "seen") == [*range(6)], "the standby takes over with every row")
    west.must("catalog", "verify")
conclude(False, "the view, the copy, the past, the cursor and the standby are kept")
