"""A write that is held up before it reaches any node counts as new, and replaces a value that was acknowledged after its client had given up.

Kind: loss
Promise: P6, which docs/start/guarantees.md limits to requests that have reached a node
Takes: a relay that delivers a request after its client has gone, and keeps its own connection open
Shows: always, on 0.8.0 too
Trigger: A relay takes a write of v=1, and its client gives up. That writes v=2 directly. The relay then passes v=1 on. In the control it does so at once.
Cause: The node gets the bytes of a new request.
"""

import socket

from cluster import up
from finding import CONTROL, conclude
from network import column, read, save, write, write_path

with up("--nodes", "1") as cluster, socket.create_server(("127.0.0.1", 0)) as relay:
    node = cluster.nodes[0]
    save(cluster, node, "plant", "t v=0i 1")
    with socket.create_connection(relay.getsockname()) as client:
        client.sendall(f"POST {write_path('plant')} HTTP/1.1\r\nContent-Length: 8\r\n\r\nt v=1i 1".encode())
    with relay.accept()[0] as taken:
        held = taken.makefile().read().rsplit("\n", 1)[1]
    for lines in (held, "t v=2i 1") if CONTROL else ("t v=2i 1", held):
        write(cluster, node, "plant", lines)
    shown = column(read(cluster, node, "plant", "SELECT v FROM t"), "v")
conclude(shown != [2], f"v=2 was sent last by the client, and {shown} is shown")
