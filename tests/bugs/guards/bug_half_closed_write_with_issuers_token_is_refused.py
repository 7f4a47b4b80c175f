"""A write of a new point gets 503 if it carries an issuer's token and its client closes its sending side late. 0.9.0 saves it.

Kind: other
Promise: crates/door/README.md: after a late close, a write of lines "is saved if the node can show that it replaces nothing newer"; T27
Takes: a client such as `nc -N`, and a write that takes over 0.1 s
Shows: always
Trigger: The write waits for a paused store, and its client closes its sending side after 0.3 s. The token is good for an hour, and nobody
    else writes. The control sends the cluster's own token.
Expected: 204, and the row.
Got: 503 "the client has closed its side of the connection, and may have sent something newer since".
Cause: `refuse_abandoned` (crates/stream/src/writer/late.rs) contests every batch of an issuer's token. Its question means "does the client
    wait, and does its token hold", and `Presence::waits` denies it for a client that is in doubt, though only the token was in question.
Siblings: such a write also fails while its writer cannot call its receiver, and every slot with one waits for a round trip to that node.
"""

import signal
import socket
import time

from finding import CONTROL, conclude
from guards_rig import Issuer, write
from history.rig import Rig, write_path

GRANT = [{"resource_names": ["plant"], "actions": ["read", "write"]}]

issuer, answers = Issuer(), []
with Rig(1, "--memory", "512MiB", *issuer.flags, stores=1) as rig:
    node, store = rig.nodes[0], rig.stores[0]
    node.save("plant", "t v=1 1")
    assert node.call("PUT", "/api/v3/configure/group", {"name": "staff", "permissions": GRANT})[0] == 200
    token = rig.token if CONTROL else issuer.token("staff")
    for number in range(5):
        assert write(f"http://127.0.0.1:{node.port}", token, "plant", f"t v=1 1{number}")[0] == 204
        body = f"t v=2 2{number}"
        head = f"POST {write_path('plant')} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
        with socket.create_connection(("127.0.0.1", node.port), 20) as link:
            store.send(signal.SIGSTOP)
            link.sendall(f"{head}\r\n\r\n{body}".encode())
            time.sleep(0.3)
            link.shutdown(socket.SHUT_WR)
            time.sleep(0.05)
            store.send(signal.SIGCONT)
            answers.append(int(link.makefile("rb").read()[9:12]))
    saved = len(node.rows("plant", "SELECT v FROM t WHERE v = 2"))
conclude(204 not in answers, f"the writes got {answers}, and {saved} of 5 are saved")
