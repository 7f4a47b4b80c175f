"""If a full broker drops a Sparkplug birth that changes the aliases, and `seq` happens to go on, `rpm` is saved as `kw` until the next birth.

Kind: loss
Promise: MQ6 (after a gap, messages with aliases are set aside until a rebirth)
Takes: one fault
Shows: always, if the numbers fit, which is so in one case of 256.
Trigger: the subscriber is stopped, and mosquitto's queue for it fills. It drops a birth with the aliases in another order, and as many
    messages as had followed the old one. The subscriber then starts, and the edge node goes on. In the control the queue has no limit.
Expected: those readings are set aside. They are saved under the wrong name.
Cause: src/client/subscribe/sparkplug.rs knows a gap only by `seq`, which a birth sets back to 0.
Fix: mosquitto gives a message its packet number before it drops it. Forget all births at a gap in those.
Siblings: messages of QoS 0, which have no numbers.
"""

import os

import pysparkplug as sp
from cluster import wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, count, one_node, publish

NOW, DOUBLE, QUEUED, FLAGS = 1_740_787_200_000, sp.DataType.DOUBLE, 10, ("--topic", "spBv1.0/#", "--format", "sparkplug")


def birth(at: int, *names: str) -> bytes:
    metrics = tuple(sp.Metric(NOW + at, name, DOUBLE, value=0.0, alias=alias) for alias, name in enumerate(names, 1))
    return sp.NBirth(NOW + at, 0, metrics).encode(include_dtypes=True)


def data(at: int, first: int, number: int, value: float) -> list[bytes]:
    return [sp.NData(NOW + at + seq, seq, (sp.Metric(NOW + at + seq, None, DOUBLE, value=value, alias=1),)).encode() for seq in range(first, first + number)]


with one_node() as cluster:
    broker = Broker(cluster, most_queued=0 if CONTROL else QUEUED)
    os.chdir(cluster.folder)
    broker.subscriber("plant", *FLAGS).stop()
    edge = broker.device()
    for at, names, value in [(0, ("kw", "rpm"), 5.0), (100, ("rpm", "kw"), 3000.0)]:
        publish(edge, "spBv1.0/grid/NBIRTH/gate", [birth(at, *names)])
        publish(edge, "spBv1.0/grid/NDATA/gate", data(at, 1, QUEUED - 1, value))
    broker.subscriber("plant", *FLAGS)
    wait_for("the backlog", lambda: count(cluster, "plant", "sparkplug") == (2 * QUEUED if CONTROL else QUEUED))
    publish(edge, "spBv1.0/grid/NDATA/gate", data(100, QUEUED, 3, 3000.0))
    publish(edge, "spBv1.0/grid/NBIRTH/last", [birth(0, "kw", "rpm")])
    wait_for("the last message", lambda: count(cluster, "plant", "sparkplug WHERE edge_node = 'last'"))
    as_kw, as_rpm = (count(cluster, "plant", f"sparkplug WHERE {name} = 3000") for name in ("kw", "rpm"))
    aside = count(cluster, "plant", "mqtt_rejected")
assert as_kw + as_rpm + aside == (QUEUED + 2 if CONTROL else 3)
conclude(as_kw > 0, f"of the readings of rpm that arrived, {as_kw} are saved as kw, {as_rpm} as rpm, and {aside} are set aside")
