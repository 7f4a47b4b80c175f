"""Batches whose clients close only their sending side hold their database's turns while they are probed, so other writes get 503 from an idle node.

Kind: outage
Promise: a client that closes only its sending side "is answered 0.1 to 1 s later" (docs/reference/http-api.md)
Takes: some dozens of clients such as `collect | nc -N`, each of which connects a second before its batch is ready
Shows: always. Release 0.8.0 saves them all
Trigger: Twenty clients a second each send 5,000 lines and close their sending side, for four seconds. An ordinary client writes single lines meanwhile. In the
    control none closes before its answer.
Expected: 204 for all.
Got: 503 for many batches, and the ordinary client waits for seconds or gets 503 too.
Cause: A write asks `is_abandoned` once it has its turn (crates/door/src/write/mod.rs), and keeps that for the whole probe. Since the probe is spread over 0.1 to
    1 s (crates/server/src/listener/connection.rs), a few batches at a time use up the database's room, and its queue passes for overloaded.
Siblings: Clients that send at once raised the ordinary client's median from 10 to 90 ms. Writes to another database were not held up.
"""

import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import Rig, write_path

BODY = "".join(f"cpu,host=server{number},region=north-west user=2.123456,system=3.12345,idle=88.1,iowait=0.25 1700000000000000000\n" for number in range(5000))


def send(number: int) -> str:
    time.sleep(number / 20)
    with socket.create_connection(("127.0.0.1", node.port), 30) as link:
        time.sleep(1)
        head = f"Host: x\r\nAuthorization: Bearer {rig.token}\r\nContent-Length: {len(BODY)}"
        link.sendall(f"POST {write_path('plant')} HTTP/1.1\r\n{head}\r\n\r\n{BODY}".encode())
        if not CONTROL:
            link.shutdown(socket.SHUT_WR)
        return link.makefile().readline()[9:12]


with Rig(1, "--memory", "512MiB", stores=1) as rig, ThreadPoolExecutor(80) as pool:
    node, ordinary, longest = rig.nodes[0], Counter(), 0.0
    node.save("plant", BODY + "t v=1i 1")
    sends = [pool.submit(send, number) for number in range(80)]
    while not all(it.done() for it in sends):
        began = time.monotonic()
        ordinary[node.write("plant", "t v=2i 2")] += 1
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    batches = Counter(it.result() for it in sends)
conclude(batches["503"] > 8, f"the batches got {dict(batches)}. The ordinary writes got {dict(ordinary)}, and took up to {longest:.2f} s")
