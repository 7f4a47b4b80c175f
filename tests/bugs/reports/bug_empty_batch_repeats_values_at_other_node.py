"""Over ADBC, a statement that is given an empty batch runs its previous values again if that call reaches another node.

Kind: loss
Promise: AV10: "A statement takes effect whole and once" (docs/use/assets.md); C3, a prepared statement from one node works on any other
Takes: a balancer that spreads calls, or a reconnection
Shows: always
Trigger: The driver's calls are made one by one: a binding and its run, and then that run again, as for an empty batch. The control sends it to the same node.
Cause: Only the node that ran a binding knows that it did (crates/sql/src/spent.rs).
"""

from urllib.parse import urlsplit

import pyarrow
from cluster import up
from finding import CONTROL
from flightsql import FlightSQLClient
from flightsql.client import flight_descriptor
from flightsql.flightsql_pb2 import CommandPreparedStatementQuery
from pyarrow import flight
from rig import DB, report, save


def client(node: int) -> flight.FlightClient:
    return flight.FlightClient(cluster.nodes[node].url.replace("http", "grpc"))


def descriptor(handle: bytes) -> flight.FlightDescriptor:
    return flight_descriptor(CommandPreparedStatementQuery(prepared_statement_handle=handle))


def bound_at(node: int) -> bytes:
    port, row = urlsplit(cluster.nodes[node].url).port, pyarrow.record_batch({"1": ["value"]})
    prepared = FlightSQLClient(host="127.0.0.1", port=port, insecure=True, token=cluster.token, metadata={"database": DB}).prepare("SELECT ? AS id")
    writer, reader = client(node).do_put(descriptor(prepared.handle), row.schema, options)
    writer.write(row)
    writer.done_writing()
    # The result's one field is the same as this message's.
    return CommandPreparedStatementQuery.FromString(reader.read().to_pybytes()).prepared_statement_handle


def runs(handle: bytes, node: int) -> bool:
    try:
        return bool(client(node).get_flight_info(descriptor(handle), options).endpoints)
    except pyarrow.ArrowException:
        return False


with up("--nodes", "2", "--store-nodes", "1", "--", "--memory", "512MiB", "--grace", "0s") as cluster:
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {cluster.token}".encode()), (b"database", DB.encode())])
    save(cluster, "t v=1 1")
    faults = {}
    for name, binder, first, second in (("at its own node first", 0, 0, 1), ("elsewhere first", 0, 1, 0), ("after a planned stop", 1, 0, 0)):
        handle = bound_at(binder)
        if binder:
            cluster.nodes[binder].stop()
        got = [runs(handle, first), runs(handle, first if CONTROL else second)]
        faults[name] = "" if got == [True, False] else f"two runs gave {got}"
report(faults)
