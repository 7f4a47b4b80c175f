"""A date is compared with a bare number as days from 1970, so `DELETE … WHERE commissioned < 20200101` takes every row, where PostgreSQL refuses.

Kind: wrong
Promise: N1 (an answer is right by the rules, or gets 400). The notes let a time be compared with text, a date or a time, and with nothing else.
Takes: plain use, with a date whose quotes were forgotten
Shows: always.
Trigger: the date is written as `20200101`, which lies in the year 57275, or as `2020-01-01`, which is 2018 and lies in 1975. The control has
    the quotes.
Expected: 400, as in PostgreSQL and DuckDB, or else the date that was meant.
Cause: DataFusion's coercion of comparisons casts an integer beside `Date32` to `Date32`.
Fix: refuse a comparison of a date with a number, and say that a date goes in quotes.
Siblings: `commissioned > 2020`, meant as a year, is true of every date since 1975.
"""

import json

from finding import CONTROL, conclude
from results_rig import one_node, rows, send

DASHED, PLAIN = ("'2020-01-01'", "'20200101'") if CONTROL else ("2020-01-01", "20200101")
with one_node() as cluster:
    assert cluster.write("plant", "other v=1 1") == 204
    rows(cluster, "CREATE TABLE asset (id TEXT PRIMARY KEY, commissioned DATE)")
    rows(cluster, "INSERT INTO asset VALUES ('old', '2010-05-01'), ('new', '2024-05-01')")
    status, body = send(cluster, f"SELECT id FROM asset WHERE commissioned > {DASHED}")
    send(cluster, f"DELETE FROM asset WHERE commissioned < {PLAIN}")
    left = [row["id"] for row in rows(cluster, "SELECT id FROM asset")]
assert not CONTROL or (status, left) == (200, ["new"]), (status, left)
is_misread = status == 200 and json.loads(body) != [{"id": "new"}]
conclude(is_misread or "new" not in left, f"those since 2020: {status} {body[:120]!r}; left after deleting those before: {left}")
