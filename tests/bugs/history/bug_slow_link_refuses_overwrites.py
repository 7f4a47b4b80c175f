"""Through a node whose peers take 0.3 s to get an answer from it, overwrites of a recent point get 503, and other writes are held up.

Kind: outage
Promise: W7, P6; crates/stream/README.md, by which racing overwrites "are all saved"
Takes: ordinary fault
Shows: always
Trigger: Calls to one node are 0.3 s late, as on a congested link. Nothing is lost, and nobody is evicted. Another node writes a point, and then
    the slow one overwrites it, and sends that again after each 503. In the control it writes new points.
Expected: As on release 0.5.0, every write gets 204 at once.
Got: One to three of the three attempts get 503 after 4 s, "a shard or its stream is moving to another node". Meanwhile writes to another database, through the writer
    itself, wait up to 0.25 s in place of 0.01 s.
Cause: crates/stream/src/awaited.rs:16 gives a receiver 250 ms to say that its client waits, however often it has been late. Each resend is
    contested anew, by the points of its own refused copy (crates/stream/src/writer/append.rs:245), and holds all later slots of the stream.
Siblings: history/broken_link_refuses_overwrites.
"""

import contextlib
import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import Rig

LATE, TRIES = 0.3, 3
slow_ports = set()


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, sink, port):
    pieces = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            for due, piece in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    spawn(deliver)
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            pieces.put((time.monotonic() + LATE / 2 * (port in slow_ports), piece))
    pieces.put(None)


def relay(listener, port):
    while True:
        caller = listener.accept()[0]
        try:
            callee = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        spawn(carry, caller, callee, port)
        spawn(carry, callee, caller, port)


rig = Rig(3)
for node in rig.nodes:
    listener = socket.create_server(("127.0.0.1", 0))
    node.argv += ["--peer-advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
    spawn(relay, listener, node.peer_port)
with rig, ThreadPoolExecutor() as pool:
    for db in "plant", "other":
        rig.nodes[0].save(db, "t v=0i 1")
    time.sleep(1)
    writer = rig.writers()[0]
    far = rig.besides(writer, rig.coordinator())
    far.save("plant", "t v=0i 1")
    slow_ports.add(far.peer_port)
    writer.save("plant", "t v=1i 2")
    statuses = pool.submit(lambda: [far.write("plant", f"t v=2i {3 + at if CONTROL else 2}") for at in range(TRIES)])
    others = []
    while not statuses.done() or not others:
        began = time.monotonic()
        writer.save("other", f"t v=0i {len(others) + 2}")
        others.append(time.monotonic() - began)
    evicted = any("evict" in node.log.read_text() for node in rig.nodes)
failed = set(statuses.result()) != {204}
conclude(failed, f"the slow node answered {statuses.result()}; {sum(it > 0.2 for it in others)} other writes took over 0.2 s; evictions: {evicted}")
