"""A delete, drop or statement whose client has closed its connection is begun all the same, and takes what was acknowledged after that.

Kind: loss
Promise: E16 and W24: a change whose client left applies "before any write or change that is sent afterwards" (docs/start/guarantees.md)
Takes: an ordinary fault: a node stalls, and a packet from a client that has given up is lost, or takes longer than a commit
Shows: 3 of 3
Trigger: A paused node is sent a delete, a final drop, an INSERT and an UPDATE, and each client closes its connection. Other rows and values are
    then saved through another node, and the first goes on. The resets of the closed sockets are dropped, as by a firewall or once the client's
    machine has gone. The control lets them pass.
Cause: The node sees the close at once, and crates/server/src/listener/connection.rs:126 probes for up to a second whether the client still reads.
    listener/mod.rs:164-171 runs the request meanwhile. Only a write of lines waits for the verdict (crates/door/src/write/mod.rs:125).
Siblings: InfluxQL's DELETE and INTO, and `/api/v3/rows`, showed it too. By the code, every other order over HTTP/1. Flight did not show it.
"""

import json
import signal
import socket
import subprocess
import time

from cluster import PORT, http, up, wait_for
from finding import CONTROL, conclude
from rig import DB

NODES, SQL = 3, "/api/v3/query_sql"


def change(statement: str, node: int) -> None:
    body = json.dumps({"db": DB, "q": statement}).encode()
    wait_for(statement, lambda: http(cluster.nodes[node].url + SQL, cluster.token, body)[0] == 200)


def save(lines: str, node: int) -> None:
    wait_for("a write", lambda: cluster.write(DB, lines, node) == 204)


def lost_beside(node: int) -> list[str]:
    other, process = (node + 1) % NODES, cluster.nodes[node]
    *series, asset = deleted, dropped, inserted, _ = [f"{name}{node}" for name in ("deleted", "dropped", "inserted", "updated")]
    save("\n".join(f"{table} v=0 1" for table in series), node)
    change(f"CREATE TABLE IF NOT EXISTS {asset} (id TEXT PRIMARY KEY, v DOUBLE)", node)
    change(f"INSERT OR REPLACE INTO {asset} VALUES ('WT1', 0)", node)
    requests = [
        ("POST /api/v3/delete", json.dumps({"db": DB, "table": deleted, "stop": "2020-01-01T00:00:00Z"})),
        (f"DELETE /api/v3/configure/table?db={DB}&table={dropped}&now=true", ""),
        (f"POST {SQL}", json.dumps({"db": DB, "q": f"INSERT INTO {inserted} (time, v) VALUES (to_timestamp_nanos(2), 1)"})),
        (f"POST {SQL}", json.dumps({"db": DB, "q": f"UPDATE {asset} SET v = 1"})),
    ]
    process.send(signal.SIGSTOP)
    time.sleep(0.05)
    for request, body in requests:
        with socket.create_connection(("127.0.0.1", PORT + node)) as link:
            link.sendall(f"{request} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    save("\n".join(f"{table} v=2 2" for table in series), other)
    change(f"UPDATE {asset} SET v = 2", other)
    process.send(signal.SIGCONT)
    time.sleep(2)
    wait_for("the node to be ready", process.ready)
    answers = {table: cluster.query(DB, f"SELECT max(v) AS v FROM {table}", other) for table in [*series, asset]}
    assert all(status in (200, 400) for status, _ in answers.values()), answers
    return [f"{table}: {str(rows)[:50]}" for table, (_, rows) in answers.items() if rows != [{"v": 2}]]


with up("--nodes", str(NODES), "--store-nodes", "1", "--", "--memory", "512MiB") as cluster:
    rule = "" if CONTROL else f"tcp dport {PORT}-{PORT + NODES - 1} tcp flags rst drop;"
    subprocess.run(["nft", f"add table inet resets {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"], check=True)
    try:
        # The pause of a writer or of the coordinator lasts until it is replaced, which can take longer than the probe.
        faults = next(filter(None, map(lost_beside, reversed(range(NODES)))), [])
    finally:
        subprocess.run(["nft", "delete table inet resets"], check=True)
conclude(bool(faults), f"the later value 2 is gone from {'; '.join(faults)}" if faults else "what came later stands")
