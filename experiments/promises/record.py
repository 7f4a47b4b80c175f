"""The record: one JSON line for each request, with the times between which it ran."""

from __future__ import annotations

import json
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Op = dict[str, Any]


class Recorder:
    """Times are of the machine's monotonic clock, which all processes share."""

    def __init__(self, folder: Path, name: str) -> None:
        self.file = (folder / f"{name}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()

    def add(self, kind: str, start: float, **facts: Any) -> None:
        op = {"kind": kind, "start": start, "end": time.monotonic(), **facts}
        line = json.dumps(op)
        with self.lock:
            self.file.write(line + "\n")


def load(folder: Path) -> list[Op]:
    ops = [json.loads(line) for path in folder.glob("*.jsonl") for line in path.open()]
    return sorted(ops, key=lambda op: op["start"])


def of(ops: list[Op], *kinds: str) -> list[Op]:
    return [op for op in ops if op["kind"] in kinds]


def saved(op: Op) -> bool:
    return bool(200 <= op["status"] < 300)


@dataclass
class Verdict:
    """What was compared, and each rule that was broken."""

    checked: Counter[str] = field(default_factory=Counter)
    broken: list[tuple[str, str]] = field(default_factory=list)

    def fail(self, rule: str, evidence: str) -> None:
        self.broken.append((rule, evidence))
