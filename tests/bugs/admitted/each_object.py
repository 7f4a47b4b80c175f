"""Loses, halves and puts back one object of each kind in turn, in a bucket with a past, a copy, a rollup and a table without time.

Each outcome must be the right answer, or an error that names the object. A repair lifts those, except that of a restore which needs an object of the past.
"""

from __future__ import annotations

import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

from cluster import Cluster
from finding import CONTROL, conclude
from rig import (
    ask,
    await_retirement,
    command,
    flush,
    folder,
    kill,
    last_words,
    let_the_wal_go,
    main_bucket,
    must,
    need,
    put_rows,
    quiet_moment,
    said,
    small,
    starts,
)

QUERIES = [
    ("plant", "SELECT v FROM t ORDER BY time"),
    ("plant", "SELECT date_bin(interval '1 minute', time) AS minute, sum(v) AS total FROM t GROUP BY 1 ORDER BY 1"),
    ("plant", "SELECT id FROM asset ORDER BY id"),
    ("copy", "SELECT v FROM t ORDER BY time"),
]
Objects = dict[str, bytes]
TABLE_OF_CONTENTS = re.compile(r"(past/s\d+/)\d+-\d+")


class FailedRestore(str):
    """The words of a restore that has exited with an error."""

    __slots__ = ()


def fill(cluster: Cluster) -> tuple[Objects, str]:
    """Returns the objects as they were half way, and a time before the delete."""
    put_rows(cluster, "plant", 0, 100)
    must(cluster, "rollup", "create", "--db", "plant", "minutes", "--every", "1min")
    must(cluster, "query", "--db", "plant", "CREATE TABLE asset (id TEXT PRIMARY KEY)")
    must(cluster, "query", "--db", "plant", "INSERT INTO asset VALUES ('a'), ('b')")
    flush(cluster)
    bucket = main_bucket(cluster)
    early = bucket.copies(bucket.keys())
    put_rows(cluster, "plant", 100, 100)
    moment = quiet_moment()
    must(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy")
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")
    await_retirement(cluster)
    let_the_wal_go(cluster)
    argv = cluster.nodes[0].entry["argv"]
    argv[argv.index("--flush-interval") + 1] = "1h"
    cluster.nodes[0].restart()
    for first in (200, 210):
        put_rows(cluster, "plant", first, 10)
    time.sleep(2)
    return early, moment


def answers(cluster: Cluster, moment: str, name: str) -> list[Any]:
    """For each query and then for a restored copy: its rows, or the text of a refusal."""
    found = [cluster.query(db, sql)[1] for db, sql in QUERIES]
    # A restore waits for a shard that has stopped.
    if all(isinstance(it, list) for it in found):
        restored = command(cluster, "restore", "--db", "plant", "--at", moment, "--as", name)
        found.append(FailedRestore(said(restored)) if restored.returncode else cluster.query(name, QUERIES[0][1])[1])
    return found


def faults(early: Objects, late: Objects, prefixes: tuple[str, ...]) -> Iterator[tuple[str, str, bytes | None]]:
    def kind(key: str) -> tuple[str, ...]:
        """Each database's objects count apart."""
        return (*re.findall(r"^\w+/(\d+)/", key), re.sub(r"\b[0-9a-f]+\b|\d+", "0", key))

    for key in {kind(key): key for key in sorted(late) if key.startswith(prefixes)}.values():
        yield key, "lost", None
        if late[key]:
            yield key, "halved", late[key][: len(late[key]) // 2]
        if early.get(key, late[key]) != late[key]:
            yield key, "put back", early[key]


def check(*prefixes: str) -> NoReturn:
    with small("--grace", "0s", "--threads", "2", "--flush-interval", "2s") as cluster, folder() as place:
        bucket, (early, moment) = main_bucket(cluster), fill(cluster)
        right = [*(ask(cluster, db, sql) for db, sql in QUERIES), [{"v": n} for n in range(200)]]
        need([len(it) for it in right] == [180, 4, 2, 200, 200], "the rows")
        kill(cluster)
        must(cluster, "backup", place)
        late, wrong = bucket.copies(bucket.keys()), []
        cases = list(faults(early, late, prefixes))
        need(cases, "objects of those kinds")
        for key, fault, body in cases[: 1 if CONTROL else None]:
            bucket.delete(*bucket.keys())
            bucket.put_back({name: it for name, it in (late if CONTROL else late | {key: body}).items() if it is not None})
            wrong += [f"{key} {fault}: {str(it)[:300]}" for it in wrong_outcomes(cluster, place, key, body is None, moment, right)]
    conclude(bool(wrong), f"{len(cases)} faults gave these wrong outcomes: {wrong}")


def wrong_outcomes(cluster: Cluster, backup: Path, key: str, is_lost: bool, moment: str, right: list[Any]) -> Iterator[Any]:
    """Until a repair, a refusal that names the object is right. After it only a restore may fail so, for an object of the past, which no backup has."""

    def may_be_refused(answer: Any, is_repaired: bool) -> bool:
        if isinstance(answer, FailedRestore) and key.startswith("past/"):
            # Nothing tells the key of a lost table of contents.
            table = is_lost and TABLE_OF_CONTENTS.fullmatch(key)
            return key in answer or (bool(table) and f"{table[1]} cannot be read: it has no table of contents" in answer)
        return isinstance(answer, str) and key in answer and not is_repaired

    for is_repaired in (False, True):
        cluster.nodes[0].wipe()
        found = answers(cluster, moment, f"again{is_repaired}") if starts(cluster) else [last_words(cluster)]
        kill(cluster)
        if found == right:
            return
        yield from (it for it, wanted in zip(found, right, strict=False) if it != wanted and not may_be_refused(it, is_repaired))
        if not is_repaired and (repaired := command(cluster, "repair", "--backup", backup, "--accept-loss")).returncode:
            yield said(repaired)
