"""A row of a revoked token appears after the revocation was answered, if its batch was on a slow link.

Kind: leak
Promise: "A request that is under way makes no further change" (docs/operate/securing.md)
Takes: an ordinary fault: a link between two nodes stalls for a moment
Trigger: The batch has left its receiver, and reaches its writer only after the revocation. In the control it is not held.
Cause: A batch does not name its token, so its writer cannot tell it from those of other tokens.
"""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import http
from finding import CONTROL, conclude
from rig import Rig, wait_for, write_path

is_held, goes_on = threading.Event(), threading.Event()


def carry(source, sink):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            if b"latecomer" in piece and not CONTROL:
                is_held.set()
                goes_on.wait()
            sink.sendall(piece)
        sink.shutdown(socket.SHUT_WR)


def relay(listener, port):
    while True:
        caller = listener.accept()[0]
        try:
            callee = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        for ends in (caller, callee), (callee, caller):
            threading.Thread(target=carry, args=ends, daemon=True).start()


rig = Rig(2, stores=1)
for node in rig.nodes:
    listener = socket.create_server(("127.0.0.1", 0))
    node.argv += ["--peer-advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
    threading.Thread(target=relay, args=(listener, node.peer_port), daemon=True).start()
with rig, ThreadPoolExecutor() as pool:
    rig.nodes[0].save("plant", "t,id=a v=1 1")
    writer = rig.writers()[0]
    grant = {"token_name": "agent", "permissions": [{"resource_names": ["plant"], "actions": ["write"]}]}
    secret = json.loads(writer.call("POST", "/api/v3/configure/token", grant)[1])["token"]
    url = f"http://127.0.0.1:{rig.besides(writer).port}{write_path('plant')}"
    wait_for("a first write", lambda: http(url, secret, b"t,id=a v=2 2")[0] == 204)
    late = pool.submit(http, url, secret, b"t,id=latecomer v=3 3")
    try:
        wait_for("the batch to leave", lambda: is_held.is_set() or late.done())
        assert writer.call("DELETE", "/api/v3/configure/token?token_name=agent", seconds=30)[0] == 200
        before = len(writer.rows("plant", "SELECT v FROM t"))
    finally:
        goes_on.set()
    late.result()
    after = len(writer.rows("plant", "SELECT v FROM t"))
conclude(before != after, f"{before} rows once the revocation was answered, and {after} later")
