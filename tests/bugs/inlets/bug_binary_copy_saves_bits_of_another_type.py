"""ADBC's driver for PostgreSQL appends a timestamp, a date, short text or a large unsigned number to an integer field as its raw bits.

Kind: loss
Promise: FR4 (a column that the table has takes values that fit exactly)
Takes: plain use
Shows: always. 0.8.1 has no `COPY`.
Trigger: a frame is appended whose column has another type than the table's field, but a width that the field takes. The control sends integers.
Expected: the value itself, or a refusal. The text "12" is saved as 12594, and 2^63 + 5 as a negative number, or as -2.5e-323 in a float field.
Cause: binary `COPY` carries no types. For a `bigint` the driver sends the frame's own encoding, which crates/frame/src/copy/doubts.rs can only guess at.
Fix: tell the driver that integer fields are `numeric`. It then converts integers, and refuses all else.
Siblings: a time of day, and integers of over 3e18 in a float field.
"""

import adbc_driver_postgresql.dbapi as postgres
import pyarrow as pa
from finding import CONTROL, conclude
from inlets_rig import one_node, postgres_url, rows_of

SOUND = {"negative": ("n", pa.array([-(2**63)])), "zero": ("n", pa.array([0])), "small": ("n", pa.array([12], pa.int8())), "round": ("n", pa.array([10**16]))}
OTHERS = {
    "timestamp": ("n", pa.array([1_740_787_200], pa.timestamp("s"))),
    "date": ("n", pa.array([20_000], pa.date32())),
    "text": ("n", pa.array(["12"])),
    "unsigned": ("n", pa.array([2**63 + 5], pa.uint64())),
    "unsigned_as_float": ("kw", pa.array([2**63 + 5], pa.uint64())),
}
with one_node() as cluster:
    assert cluster.write("plant", "t,id=first n=1i,kw=1 1") == 204
    misfiled = {}
    for case, (field, values) in (SOUND if CONTROL else SOUND | OTHERS).items():
        frame = pa.table({"time": pa.array([1_740_787_200], pa.timestamp("s")), "id": [case], field: values})
        with postgres.connect(postgres_url(cluster, "plant"), autocommit=True) as connection, connection.cursor() as cursor:
            try:
                cursor.adbc_ingest("t", frame, mode="append")
            except postgres.Error:
                assert case in OTHERS
        saved = [row[field] for row in rows_of(cluster, "plant", f"SELECT {field} FROM t WHERE id = '{case}'")]
        if saved != values.to_pylist() and (saved or case in SOUND):
            misfiled[case] = saved
conclude(bool(misfiled), f"misfiled: {misfiled}")
