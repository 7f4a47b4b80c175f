"""Over TLS, a cancel by libpq 17 or later ends its query but is reported as failed: "SSL error: unexpected eof while reading".

Kind: other
Promise: PG4 (psycopg works), PG13 (a cancel at the query's node ends it)
Takes: plain use
Shows: always. 0.9.0 has it too.
Trigger: psycopg's `cancel_safe()` on a connection with TLS. In the control it has none.
Expected: the call returns. It raises OperationalError.
Cause: the node drops the connection of a request to cancel (crates/postgres/src/startup.rs) without TLS's close_notify, and libpq waits for a
    clean end as the sign that the request was taken.
Fix: shut the stream down before it is dropped.
Siblings: psycopg cancels so at Ctrl-C and when a task of asyncio is cancelled. Neither was tried.
"""

import psycopg
from cluster import PORT
from finding import CONTROL, conclude
from limits_rig import fleet

with fleet() as made:
    made.start_store(1)
    made.start_nodes(1, *made.certificate(), "--pg-listen", f"127.0.0.1:{PORT + 300}")
    made.nodes[0].save("plant", b"t v=1 1")
    url = f"postgresql://any:{made.token}@127.0.0.1:{PORT + 300}/plant?sslmode={'disable' if CONTROL else 'require'}"
    with psycopg.connect(url) as link:
        try:
            link.cancel_safe()
        except psycopg.OperationalError as error:
            conclude(True, str(error))
conclude(False, "the cancel returned")
