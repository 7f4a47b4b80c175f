"""What the InfluxQL scripts share: a cluster, /write and /query, and a comparison with expected answers."""

from __future__ import annotations

import contextlib
import json
import math
import urllib.parse
from collections.abc import Iterator
from typing import Any, NoReturn

import cluster
from finding import conclude

DB = "plant"
# 2025-06-01T00:00:00Z
T0 = 1_748_736_000


class Rig:
    def __init__(self, running: cluster.Cluster) -> None:
        self.cluster, self.token = running, running.token

    def url(self, path: str, node: int = 0, **parameters: str) -> str:
        return f"{self.cluster.nodes[node].url}{path}?{urllib.parse.urlencode(parameters)}"

    def write(self, lines: str | list[str], node: int = 0, db: str = DB) -> None:
        """Times are in seconds."""
        body = lines if isinstance(lines, str) else "\n".join(lines)
        status, said = cluster.http(self.url("/write", node, db=db, precision="s"), self.token, body.encode(), 30)
        if status != 204:
            raise RuntimeError(f"a write got {status}: {said[:200]!r}")

    def ask(self, statement: str, node: int = 0, db: str = DB) -> list[dict[str, Any]] | str:
        """The series of one statement, with times in seconds, or the text of its error."""
        status, said = cluster.http(self.url("/query", node, db=db, epoch="s", q=statement), self.token, b"", 120)
        if status == 0:
            raise RuntimeError("the node did not answer")
        if status != 200:
            return f"{status} {said.decode()[:200]}"
        result = json.loads(said)["results"][0]
        return result.get("error") or result.get("series", [])

    def rows(self, statement: str, node: int = 0) -> list[list[Any]] | str:
        """Each row as its series' tags and then its values. Times from T0 on are counted from T0."""
        answer = self.ask(statement, node)
        return answer if isinstance(answer, str) else flat(answer)


def flat(answer: list[dict[str, Any]]) -> list[list[Any]]:
    rows = []
    for series in answer:
        for row in series.get("values", []):
            if series["columns"][0] == "time" and row[0] > T0 // 2:
                row = [row[0] - T0, *row[1:]]
            rows.append([*series.get("tags", {}).values(), *row])
    return rows


def same(a: Any, b: Any) -> bool:
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(same, a, b))
    if type(a) in (int, float) and type(b) in (int, float):
        return math.isclose(a, b, rel_tol=1e-12, abs_tol=1e-9)
    return type(a) is type(b) and a == b


@contextlib.contextmanager
def started(nodes: int = 1, *flags: str) -> Iterator[Rig]:
    with cluster.up("--nodes", str(nodes), "--store-nodes", "1", "--", *flags) as running:
        yield Rig(running)


def compare(lines: list[str], cases: dict[str, list[list[Any]]], may_refuse: bool = False, kept: dict[str, list[list[Any]]] | None = None) -> NoReturn:
    """Writes `lines`, and concludes by whether each statement gives its rows. Those in `kept` are right already, and may never be refused."""
    wrong, kept = [], kept or {}
    cases = cases | kept
    with started() as rig:
        rig.write(lines)
        for statement, expected in cases.items():
            got = rig.rows(statement)
            if not same(got, expected) and not (may_refuse and statement not in kept and isinstance(got, str)):
                print(f"{statement}\n    expected {expected}\n    got      {got}")
                wrong.append(f"expected {expected}, got {got}")
    conclude(bool(wrong), f"{len(wrong)} of {len(cases)} statements are wrong" + "".join(f"; the first: {it}" for it in wrong[:1]))
