"""The ledger's keys and values. A value names its write, and fits no other cell."""

from __future__ import annotations

import functools
import hashlib
from datetime import UTC, datetime
from typing import Any

TABLES = ["l0", "l1", "l2"]
EPOCH = 1_750_000_000
SITES = ["north", "so uth", "e,a=st", "wést"]
SERIES = [(SITES[n % 4], f"{n * 0x9E3779B1 % 2**32:08x}") for n in range(12)]
FIELDS = ["i", "g", "f", "s"]
LOW = 2**24

Row = tuple[str, int, int]
"""Table, series and second."""


def value(write: int, row: Row, field: str) -> int | float | str:
    digest = hashlib.blake2b(repr((write, row, field)).encode(), digest_size=5).digest()
    noise = int.from_bytes(digest)
    match field:
        case "g":
            return (noise - 2**39) * LOW + write
        case "f":
            return write + noise % 2**28 / 2**28
        case "s":
            return f"{write} é, x={digest.hex()[: noise % 11]}"
        case _:
            return noise % 16 * LOW + write


@functools.cache
def writer(found: Any, row: Row, field: str) -> int | None:
    """The write that gave the cell this value, or None if none can have."""
    head = found.split()[0] if isinstance(found, str) and found.strip() else found
    try:
        write = int(head) % LOW
    except ValueError:
        return None
    return write if value(write, row, field) == found else None


def row_of(table: str, tags: dict[str, Any], time: str) -> Row | None:
    series = (tags.get("site", ""), tags.get("id", ""))
    at = datetime.fromisoformat(time).replace(tzinfo=UTC).timestamp() - EPOCH
    known = series in SERIES and at == int(at)
    return (table, SERIES.index(series), int(at)) if known else None
