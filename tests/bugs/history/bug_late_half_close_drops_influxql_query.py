"""An InfluxQL query at `/query` gets no answer if its client closes its sending side over 0.1 s after the request.

Kind: other
Promise: after a late close, a query "is answered" (docs/reference/http-api.md)
Takes: a client such as `nc -N`, and a request that takes a while
Shows: always
Trigger: SELECTs go to a paused node, and each client closes its sending side after 0.3 s. In the control it does so at once.
Cause: `Routes::is_harmless` (crates/server/src/routes/front.rs) goes by the path, and takes all that comes to `/query` for a change.
Siblings: late_half_close_at_stalled_node_gets_no_answer. A change that is closed late must still be dropped, which this checks too.
"""

import signal
import socket
import time
from urllib.parse import urlencode, urlsplit

from cluster import up
from finding import CONTROL, conclude
from network import read, save

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    (node,) = cluster.nodes
    save(cluster, node, "plant", "t v=1i 1")

    def ask(method: str, path: str, statement: str, pause: float) -> bytes:
        with socket.create_connection(("127.0.0.1", urlsplit(node.url).port), 20) as link:
            node.send(signal.SIGSTOP)
            target = f"{path}?{urlencode({'db': 'plant', 'q': statement})}"
            link.sendall(f"{method} {target} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: 0\r\n\r\n".encode())
            time.sleep(pause)
            link.shutdown(socket.SHUT_WR)
            node.send(signal.SIGCONT)
            try:
                return link.makefile("rb").read()[:12]
            except ConnectionResetError:
                return b""

    ways = [("GET", "/query"), ("POST", "/query"), ("GET", "/api/v3/query_influxql")]
    answers = [ask(*way, "SELECT v FROM t", 0 if CONTROL else 0.3) for way in ways]
    for way in ways:
        ask(*way, "SELECT v FROM t; DELETE FROM t", 0.3)
        ask(*way, "DELETE FROM t", 0.3)
        ask(*way, "SELECT v + 1 AS v INTO t FROM t", 0.3)
    time.sleep(1)
    rows = read(cluster, node, "plant", "SELECT v FROM t", 10)
conclude(set(answers) != {b"HTTP/1.1 200"} or rows != [{"v": 1}], f"the answers began with {answers}, and the table has {rows}")
