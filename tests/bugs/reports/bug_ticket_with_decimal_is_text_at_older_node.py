"""During a roll from 0.6.0, a decimal that is bound at a new node is text at an old one, which gives a count that neither release gives by itself.

Kind: wrong
Promise: C3: "a ticket or a prepared statement from one node works on any other" (docs/use/clients.md). Q45: a bound value keeps its type.
Takes: a rare combination: a roll from 0.6.0, a balancer that spreads Flight's calls, and a whole or long decimal as a parameter
Shows: 3 of 3
Trigger: ADBC binds the decimal 10 at a node of this release, and fetches the ticket from one of 0.6.0. The control binds the integer 10.
Cause: crates/flight/src/parameters.rs:46 puts such a decimal into the ticket as a string, with its type in a key that 0.6.0 passes over
    (ticket.rs). That release's own tickets have a number there.
Siblings: Infinity and NaN, `LIMIT ?`, and the tickets of 0.7.0.
"""

from decimal import Decimal

from adbc_driver_flightsql import dbapi
from cluster import previous, product, up
from finding import CONTROL
from rig import DB, report, save

OLD, NEW = 0, 1
TEN = 10 if CONTROL else Decimal(10)


def connect(node: int) -> dbapi.Connection:
    options = {"adbc.flight.sql.authorization_header": f"Bearer {cluster.token}", "adbc.flight.sql.rpc.call_header.database": DB}
    return dbapi.connect(cluster.nodes[node].url.replace("http", "grpc"), db_kwargs=options, autocommit=True)


def count(condition: str, bound_at: int, run_at: int) -> int | str:
    with connect(bound_at) as link, link.cursor() as cursor:
        (ticket,), _ = cursor.adbc_execute_partitions(f"SELECT count(*) FROM turbine WHERE {condition}", (TEN,))
    with connect(run_at) as link, link.cursor() as cursor:
        try:
            cursor.adbc_read_partition(ticket)
        except dbapi.ProgrammingError:
            return "a refusal"
        return cursor.fetchall()[0][0]


with up("--nodes", "2", "--store-nodes", "1", "--", "--memory", "512MiB", binary=previous()) as cluster:
    cluster.nodes[NEW].restart(product())
    save(cluster, *(f"turbine,id={number} starts={3 * number}i 1" for number in range(12)))
    faults = {}
    for condition in ("id < ?", "starts * ? > 50"):
        assert count(condition, OLD, OLD) == count(condition, NEW, NEW) == 10
        faults[condition] = "" if (got := count(condition, NEW, OLD)) == 10 else f"{got} for 10"
report(faults)
