"""A Flight result in which some megabytes of long strings lie together among short ones cannot be read, though HTTP gives it.

Kind: other
Promise: C1, L11
Takes: plain use
Shows: always
Trigger: a device's fault dumps of 30 kB each come before 6,000 short readings, and are read in order of time or by InfluxQL. 200 dumps are read
    with gRPC's default limit of 4 MiB a message, and 700 by `influxdb3-python` as it is. The control spreads the same dumps among the readings.
Expected: every row. Messages are to be "safely under the 4 MiB message that gRPC clients accept by default", and results of any size stream.
Got: with 6 MB, "Received message larger than max". With 21 MB, "the query needs more than its 192 MiB of memory".
Cause: crates/flight/src/service.rs, `rows`, leaves the cutting to Arrow's encoder, which cuts a batch into pieces of equally many rows whatever their
    bytes. The sort in crates/sql/src/direct/mod.rs makes batches of 16,384 rows of any size, and InfluxQL's are not cut within a run of rows.
Siblings: none seen.
"""

import json

import pyarrow as pa
from finding import CONTROL
from influxdb_client_3 import InfluxDBClient3
from pyarrow import flight
from rig import one_node, post, report

READINGS = 6000


def fault(read, rows: int) -> str:
    try:
        got = read().num_rows
    except Exception as error:
        assert "larger than max" in str(error) or "of memory" in str(error), error
        return str(error)[:150]
    return "" if got == rows else f"{got} of {rows} rows"


def with_default_limit(sql: str) -> pa.Table:
    client = flight.connect(url.replace("http", "grpc"), generic_options=[("grpc.max_receive_message_length", 4 << 20)])
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {cluster.token}".encode())])
    return client.do_get(flight.Ticket(json.dumps({"database": "d", "sql_query": sql})), options).read_all()


with one_node() as cluster:
    url = cluster.nodes[0].url
    for table, dumps in (("small", 200), ("large", 700)):
        rows = READINGS + dumps
        is_dump = {n * rows // dumps if CONTROL else n for n in range(dumps)}
        lines = [f'{table},id=WT01 text="{n}{"x" * 30_000 * (n in is_dump)}" {n + 1}' for n in range(rows)]
        for first in range(0, rows, 100):
            assert post(cluster, "d", "\n".join(lines[first : first + 100])) == (204, [])
        assert len(cluster.query("d", f"SELECT * FROM {table} ORDER BY time DESC")[1]) == rows
    client = InfluxDBClient3(url, database="d", token=cluster.token)
    report(
        {
            "6 MB, SQL": fault(lambda: with_default_limit("SELECT * FROM small ORDER BY time DESC"), READINGS + 200),
            "21 MB, SQL": fault(lambda: client.query("SELECT * FROM large ORDER BY time"), READINGS + 700),
            "21 MB, InfluxQL": fault(lambda: client.query("SELECT * FROM large", language="influxql"), READINGS + 700),
        }
    )
