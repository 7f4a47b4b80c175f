"""If the link to the broker breaks while `subscribe` works off a backlog of over 49,152 messages, it saves every one of them twice.

Kind: wrong
Promise: MQ2 (a message is saved twice only "after a crash"), and src/client/subscribe/README.md: "What the broker sends again after a lost
    connection is known by its packet number, and saved once"
Takes: one fault
Shows: always. 0.9.0 doubles a backlog of any length.
Trigger: 55,000 JSON messages without a time wait at the broker. The subscriber receives them, and then its link to the broker goes dead, so
    that the acknowledgements are lost. It connects again. In the control there are 45,000.
Expected: one row for each message. There are two.
Cause: src/client/subscribe/dial.rs lets the broker send 65,535 messages ahead, but ledger.rs remembers only 49,152 that it has acknowledged.
    `Ledger::enter` then does not find the first that comes again, throws away all entries, and takes all the rest for new too.
Fix: ask for a Receive Maximum of no more than `ACKNOWLEDGED`.
Siblings: the same backlog in the subscriber's own memory, after an outage of the cluster. Lines without a time.
"""

import contextlib
import copy
import socket
import threading

from cluster import wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, count, flood, one_node

MESSAGES = 45_000 if CONTROL else 55_000
FLAGS = ("--format", "json", "--table", "t", "--topic", "meters")


class Link:
    """Its first connection carries the subscriber's greeting, and nothing else that this sends."""

    def __init__(self, port: int) -> None:
        self.listener, self.target, self.first = socket.create_server(("127.0.0.1", 0)), ("127.0.0.1", port), ()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.target)
            far.sendall(near.recv(1 << 16))
            for ends in ((far, near), (near, far if self.first else None)):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()
            self.first = self.first or (near, far)

    def carry(self, source: socket.socket, sink: socket.socket | None) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if sink:
                    sink.sendall(data)

    def cut(self) -> None:
        for end in self.first:
            end.shutdown(socket.SHUT_RDWR)


with one_node() as cluster:
    broker = Broker(cluster)
    broker.subscriber("plant", *FLAGS).stop()
    flood(broker, "meters", (f'{{"n": {number}}}' for number in range(MESSAGES)))
    link, distant = Link(broker.port), copy.copy(broker)
    distant.port = link.listener.getsockname()[1]
    starting = threading.Thread(target=distant.subscriber, args=("plant", *FLAGS))
    starting.start()
    wait_for("the backlog to be saved", lambda: count(cluster, "plant", "t") >= MESSAGES, 100)
    # Once a later message is saved, the acknowledgements of the backlog have been sent.
    flood(broker, "meters", ['{"n": -1}'])
    wait_for("a later message", lambda: count(cluster, "plant", "t WHERE n = -1"))
    link.cut()
    starting.join()
    flood(broker, "meters", ['{"n": -2}'])
    wait_for("the last message", lambda: count(cluster, "plant", "t WHERE n = -2"), 180)
    rows = count(cluster, "plant", "t WHERE n >= 0")
conclude(rows != MESSAGES, f"{MESSAGES} messages gave {rows} rows")
