"""A message of several statements gets 40001, which says to send it again, after its UPDATE has committed. So that is made twice.

Kind: wrong
Promise: PG16: 40001 stands for 503, "Send it again shortly" (docs/use/postgres.md), and a 503 means that "nothing was saved" (docs/reference/limits.md)
Takes: an ordinary fault: the store stops answering for some seconds
Shows: 3 of 3
Trigger: One message has `UPDATE ... SET n = n + 1`, a query whose rows are read late, and one more query. The store is paused once the UPDATE
    shows. The client sends the message again for as long as it gets 40001. The control does not pause the store.
Cause: crates/postgres/src/session/queries.rs:34 counts changes only in an explicit transaction, and error.rs:76 makes every 503 a 40001. In
    PostgreSQL a message is one transaction, so its error undoes all of it. InfluxQL gives no 503 after a change (crates/influxql/src/request.rs).
Siblings: By the code, the statements before one `Sync`, as of `executemany` in psycopg and asyncpg. Any other error there also leaves the earlier
    changes, with no word such as an explicit ROLLBACK gets.
"""

import signal

from cluster import wait_for
from finding import CONTROL, conclude
from psycopg.pq import DiagnosticField
from rig import DB, connect, plant

MESSAGE = "UPDATE counter SET n = n + 1; SELECT repeat('x', 1000) FROM generate_series(1, 60000); SELECT count(*) FROM first"


def count() -> int | None:
    status, rows = cluster.query(DB, "SELECT n FROM counter")
    return rows[0]["n"] if status == 200 else None


def send(pauses: bool) -> bytes | None:
    """Gives the SQLSTATE of its error."""
    with connect(cluster) as link:
        link.pgconn.send_query(MESSAGE.encode())
        if pauses:
            wait_for("the UPDATE", lambda: count() == 1)
            cluster.stores[0].send(signal.SIGSTOP)
        states = [result.error_field(DiagnosticField.SQLSTATE) for result in iter(link.pgconn.get_result, None)]
        cluster.stores[0].send(signal.SIGCONT)
    wait_for("an answer", lambda: count() is not None)
    return states[-1]


with plant() as cluster:
    with connect(cluster) as first:
        first.execute("CREATE TABLE counter (id TEXT PRIMARY KEY, n BIGINT); INSERT INTO counter VALUES ('WT1', 0)")
    outcomes = [send(pauses=not CONTROL)]
    while outcomes[-1] == b"40001" and len(outcomes) < 5:
        outcomes.append(send(pauses=False))
    assert (total := count()) is not None
    conclude(total != 1, f"the message ended with {outcomes}, and the counter is {total}")
