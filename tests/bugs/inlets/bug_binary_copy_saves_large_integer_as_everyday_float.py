"""ADBC's driver for PostgreSQL appends integers of over 3e18 to a float field as their raw bits, so 2^62 is saved as 2.0.

Kind: loss
Promise: FR4 (a column that the table has takes values that fit exactly)
Takes: a frame whose column has another type than its field, with few values or values that lie close together
Shows: always, as on PostgreSQL itself. 0.8.1 has no `COPY`.
Trigger: a frame with the integer 2^62 is appended to a float field. The control sends the same number as a float.
Expected: the value itself, or a refusal.
Cause: binary `COPY` carries no types, and the driver sends the same bytes as for the float 2.0.
Fix: none is possible at the server, as the journal shows. The driver must check its target's type.
"""

import adbc_driver_postgresql.dbapi as postgres
import pyarrow as pa
from finding import CONTROL, conclude
from inlets_rig import one_node, postgres_url, rows_of

NUMBERS = [2**62]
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
