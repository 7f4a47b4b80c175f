"""ADBC's driver for PostgreSQL appends a column of 64-bit hashes to a float field as their raw bits.

Kind: loss
Promise: FR4 (a column that the table has takes values that fit exactly)
Takes: plain use
Shows: always, on 0.9.0.
Trigger: a field was made of floats, as pandas makes of integers with a gap, and a later frame has integers of any size. The control sends floats.
Expected: the values themselves, or a refusal.
Cause: crates/frame/src/copy/doubts.rs doubted a float field's values only if all were tiny, as the bits of integers below 3e18 are.
Fix: doubt them too if they have many sizes beyond 1e100.
Siblings: bug_binary_copy_saves_large_integer_as_everyday_float.py.
"""

import adbc_driver_postgresql.dbapi as postgres
import pyarrow as pa
from finding import CONTROL, conclude
from inlets_rig import one_node, postgres_url, rows_of

NUMBERS = [number * 0x9E3779B97F4A7C15 % 2**63 for number in range(1, 101)]
values = pa.array(map(float, NUMBERS) if CONTROL else NUMBERS)
with one_node() as cluster:
    assert cluster.write("plant", "t,id=first serial=1 1") == 204
    times = pa.array(range(1_740_787_200, 1_740_787_200 + len(values)), pa.timestamp("s"))
    with postgres.connect(postgres_url(cluster, "plant"), autocommit=True) as connection, connection.cursor() as cursor:
        try:
            cursor.adbc_ingest("t", pa.table({"time": times, "id": ["new"] * len(values), "serial": values}), mode="append")
        except postgres.Error:
            assert not CONTROL
    saved = [row["serial"] for row in rows_of(cluster, "plant", "SELECT serial FROM t WHERE id = 'new' ORDER BY time")]
conclude(saved != list(map(float, NUMBERS)) and (CONTROL or bool(saved)), f"{NUMBERS[:3]} were saved as {saved[:3]}")
