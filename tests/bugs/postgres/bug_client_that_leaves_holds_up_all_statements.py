"""A client that leaves during its `UPDATE` holds up every changing statement of the cluster for 1.5 s, in other tenants' databases too.

Kind: outage
Promise: a change "whose client leaves is dropped" (docs/use/postgres.md); what 0.8.0 answered at once is still answered so
Takes: plain use
Shows: 3 of 3. 0.8.0 holds.
Trigger: One tenant sends an `UPDATE` and closes its connection some milliseconds later, again and again. Another inserts points into a time series
    of its own database, through another node. In the control the first waits for each answer.
Cause: crates/catalog/src/announcement.rs:166 now has such statements announced, and crates/postgres/src/session/mod.rs:145 drops a change with its client.
    `Log::order` calls its announcement off only if it runs to its end, so a dropped one stands for `LIFETIME`. `Door::before_change` waits for
    every announcement, of whichever database.
Siblings: By the code, a client of HTTP or Flight that leaves does the same, and the operator's orders wait as well.
"""

import itertools
import time

import psycopg
from finding import CONTROL, conclude
from rig import connect, plant

with plant(nodes=2) as cluster:
    assert cluster.write("other", "first v=1 1") == 204
    token = cluster.command("token", "create", "tenant", "--read", "other", "--write", "other").stdout.strip()
    tenant = f"postgresql://me:{token}@{cluster.nodes[0].entry['pg_address']}/other"
    with psycopg.connect(tenant, autocommit=True) as link:
        link.execute("CREATE TABLE counter (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO counter VALUES (1, 0)")
    bystander, waits, deadline = connect(cluster, 1), [], time.monotonic() + 20
    for turn in itertools.count():
        with psycopg.connect(tenant, autocommit=True) as link:
            if CONTROL:
                link.execute("UPDATE counter SET n = n + 1")
            else:
                link.pgconn.send_query(b"UPDATE counter SET n = n + 1")
                time.sleep(turn % 40 / 1000)
            link.close()
        began = time.monotonic()
        bystander.execute("INSERT INTO first (time, v) VALUES (now(), 1)")
        waits.append(time.monotonic() - began)
        held = sum(wait > 1.2 for wait in waits)
        if held == 5 or began > deadline:
            break
    conclude(held == 5, f"{held} of {len(waits)} inserts into another database took over 1.2 s, and the slowest {max(waits):.2f} s")
