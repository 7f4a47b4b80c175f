"""A client that closes only its sending side gets `TTP/1..1 204` for a status line, if its write comes with `Expect`.

Kind: other
Promise: a client that closes only its sending side "is answered" (docs/reference/http-api.md)
Takes: a client such as `nc -N` that sends `Expect: 100-continue` with its body
Shows: always. Release 0.8.0 answers rightly
Trigger: The request and the close reach the node together, for which it is paused. In the control the client closes nothing until it has its answer.
Expected: `HTTP/1.1 204 No Content`.
Got: `TTP/1..1 204 No Content`, though the write is saved.
Cause: The write calls `is_abandoned` (crates/server/src/listener/connection.rs) while `100 Continue` is still in the HTTP library's buffer. That answer
    takes the probe's `H` for its own, and sets `Stream::ahead` (socket.rs) back to 0. `Probe::sent` stays 1, so the probe goes on with `TTP/1.`, and the next
    answer is sent from its seventh byte.
Siblings: By reading, the same under TLS (`Session::ahead`, secure.rs).
"""

import re
import signal
import socket
import time

from finding import CONTROL, conclude
from rig import Rig, write_path

with Rig(1, "--memory", "512MiB", stores=1) as rig:
    node, lines = rig.nodes[0], []
    node.save("plant", "t v=1i 1")
    head = f"Host: x\r\nAuthorization: Bearer {rig.token}\r\nConnection: close\r\nContent-Length: 8\r\nExpect: 100-continue"
    for _ in range(5):
        with socket.create_connection(("127.0.0.1", node.port), 20) as link:
            node.send(signal.SIGSTOP)
            time.sleep(0.05)
            link.sendall(f"POST {write_path('plant')} HTTP/1.1\r\n{head}\r\n\r\nt v=2i 2".encode())
            if not CONTROL:
                link.shutdown(socket.SHUT_WR)
            node.send(signal.SIGCONT)
            lines.append("".join(re.findall(r"[HTP/1.]+ 204", link.makefile().read())))
conclude(set(lines) != {"HTTP/1.1 204"}, f"the writes' status lines began with {lines}")
