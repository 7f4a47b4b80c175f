"""A client that closes only its sending side, and does so a moment after its request, gets no answer. Release 0.8.0 answers it.

Kind: other
Promise: a client that only closes its sending side is answered (docs/reference/http-api.md)
Takes: a client such as `nc -N`, and a request that takes a while
Shows: always
Trigger: A write and a query wait for a paused store, and each client closes its sending side after 0.3 s. In the control it does so at once.
Cause: `is_abandoned` (crates/server/src/listener/connection.rs) takes a client that has waited for 0.1 s to have given up, even once its request has begun.
"""

import signal
import socket
import time
from urllib.parse import urlsplit

from cluster import up
from finding import CONTROL, conclude
from network import save

REQUESTS = {"/api/v3/write_lp?db=plant": "t v=2i 2", "/api/v3/query_sql": '{"db": "plant", "q": "SELECT v FROM t"}'}

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    node, answers = cluster.nodes[0], []
    save(cluster, node, "plant", "t v=1i 1")
    for path, body in REQUESTS.items():
        with socket.create_connection(("127.0.0.1", urlsplit(node.url).port), 20) as link:
            cluster.stores[0].send(signal.SIGSTOP)
            link.sendall(f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(0 if CONTROL else 0.3)
            link.shutdown(socket.SHUT_WR)
            cluster.stores[0].send(signal.SIGCONT)
            answers.append(link.makefile("rb").read()[:12])
conclude(answers != [b"HTTP/1.1 204", b"HTTP/1.1 200"], f"the answers began with {answers}")
