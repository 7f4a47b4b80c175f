"""A planned stop leaves `BEGIN; UPDATE …; UPDATE …; COMMIT` half done, though all of it came in one message before the stop.

Kind: wrong
Promise: PG14: when a node stops, "running statements finish", and only one "that is sent just then fails" (docs/use/postgres.md); "the rest of a
    message that has changed something" still runs (journal/bugs/postgres-open_transaction_outlasts_stop.md)
Takes: plain use, and a planned stop
Shows: 3 of 3. 0.8.0 holds.
Trigger: One message moves 10 from one row to another. The node gets SIGTERM during the first `UPDATE`. The control leaves out `BEGIN` and `COMMIT`.
Cause: crates/postgres/src/session/queries.rs:25 spares the rest of what was sent only outside a block.
Siblings: `executemany` of psycopg and a batch of JDBC, with autocommit off, and any short transaction of several messages. 0.8.0 let them
    reach their `COMMIT`. Nothing undoes the first part, so a client that sends its transaction again after 57P01 makes that part twice.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from rig import DB, column, connect, plant

SLOW = "(SELECT length(max(reverse(CAST(value AS TEXT)))) FROM generate_series(1, 60000000))"
MOVE = f"UPDATE stock SET n = n - 10 WHERE id = 1 AND {SLOW} > 0; UPDATE stock SET n = n + 10 WHERE id = 2"

with plant(nodes=2) as cluster:
    link = connect(cluster)
    link.execute("CREATE TABLE stock (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO stock VALUES (1, 50), (2, 50)")
    sent = ThreadPoolExecutor(1).submit(link.execute, MOVE if CONTROL else f"BEGIN; {MOVE}; COMMIT")
    wait_for("the first UPDATE to run", lambda: "n - 10" in str(cluster.query(DB, "SELECT * FROM system.queries", 0)))
    cluster.nodes[0].send(signal.SIGTERM)
    told = sent.exception()
    left = column(connect(cluster, 1), "SELECT n FROM stock ORDER BY id")
    conclude(sum(left) != 100, f"the rows are {left}, and the client was told: {str(told or 'done').splitlines()[0]}")
