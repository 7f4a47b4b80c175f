"""A row appears after its token has expired or its signing key was withdrawn, if its batch was on a slow link between two nodes.

Kind: leak
Promise: T20 and SO1; crates/door/README.md: "A request that is under way makes no further change"
Takes: one fault: a link between two nodes stalls for a moment
Shows: always
Trigger: The batch has left its receiver, and reaches its writer only once that node refuses the token. In the control it is not held.
Expected: From then on, no further row of that token appears.
Cause: The writer checks only that the catalog still lists the batch's token or group. A batch names no key, and nothing looks at an expiry.
Siblings: bug_held_write_lands_after_its_group_is_removed.py
"""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from guards_rig import Issuer, call, write
from history.rig import Rig

GRANT = [{"resource_names": ["plant"], "actions": ["read", "write"]}]
is_held, goes_on = threading.Event(), threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            if b"latecomer" in piece and not CONTROL:
                is_held.set()
                goes_on.wait()
            sink.sendall(piece)
        sink.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int) -> None:
    while True:
        caller = listener.accept()[0]
        try:
            callee = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        for ends in (caller, callee), (callee, caller):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def token_for(case: str) -> str:
    if case != "scoped":
        return issuer.token("staff", seconds=2.5 if case == "signed" else 3600)
    status, made = writer.call("POST", "/api/v3/configure/token", {"token_name": case, "permissions": GRANT, "expiry_secs": 2})
    assert status == 201, made
    return json.loads(made)["token"]


def is_refused(token: str) -> bool:
    # A token with an unknown key has a node fetch the keys.
    call(url, issuer.token("staff", key="unknown"), "GET", "/api/v3/configure/database")
    return call(url, token, "GET", "/api/v3/configure/database")[0] == 401


issuer, landed = Issuer(), []
rig = Rig(2, "--memory", "512MiB", *issuer.flags, stores=1)
for node in rig.nodes:
    listener = socket.create_server(("127.0.0.1", 0))
    node.argv += ["--peer-advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
    threading.Thread(target=relay, args=(listener, node.peer_port), daemon=True).start()
with rig, ThreadPoolExecutor() as pool:
    rig.nodes[0].save("plant", "t,id=a v=1 1")
    assert rig.nodes[0].call("PUT", "/api/v3/configure/group", {"name": "staff", "permissions": GRANT})[0] == 200
    for case in "scoped", "signed", "withdrawn":
        writer = rig.writers()[0]
        url, token = f"http://127.0.0.1:{rig.besides(writer).port}", token_for(case)
        is_held.clear()
        goes_on.clear()
        late = pool.submit(write, url, token, "plant", f"t,id=latecomer_{case} v=3 3")
        try:
            wait_for("the batch to leave", lambda: is_held.is_set() or late.done())
            assert is_held.is_set() != CONTROL, late.result()
            if case == "withdrawn":
                issuer.published = ["second"]
            wait_for("the token to lapse", lambda: is_refused(token), 120)
            before = len(writer.rows("plant", "SELECT v FROM t"))
        finally:
            goes_on.set()
        status = late.result()[0]
        # This one follows it on the link.
        rig.besides(writer).save("plant", "t,id=a v=1 1")
        if (after := len(writer.rows("plant", "SELECT v FROM t"))) != before:
            landed.append(f"{case}: {before} rows once the token was refused, and {after} later; the write got {status}")
conclude(bool(landed), "; ".join(landed) or "no row came after its token had lapsed")
