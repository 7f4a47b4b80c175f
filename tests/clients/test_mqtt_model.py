"""A seeded model of `windlass subscribe`: backlogs, and outages and restarts of the broker, the cluster and itself.

Three subscribers take lines that correct each other, JSON without times, and Sparkplug with aliases. After each round
every row is compared. Only a round with a crash may save JSON twice, or set Sparkplug aside.
"""
# mypy: allow-untyped-defs, allow-untyped-calls

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import threading
from collections import Counter

import pysparkplug as sp
import pytest
from local_cluster import START_NS, started
from test_mqtt import Broker, rows, until

SEEDS = [int(it) for it in os.environ.get("MODEL_SEEDS", "1 2").split()]
ROUNDS, STEPS = 4, 6
FLAGS = {
    "lines": "--topic lines",
    "json": "--topic json/# --topic +/meter --format json --table pulse",
    "spark": "--topic spBv1.0/# --format sparkplug",
}
METRICS = ["kw", "rpm", "oil"]


class Wire:
    """Carries the subscribers' connections to the broker, and can lose what they send."""

    def __init__(self, port, cleanup):
        self.port, self.links, self.is_mute = port, [], False
        self.server = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.url = f"mqtt://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while near := self.server.accept()[0]:
                far = socket.socket()
                if far.connect_ex(("127.0.0.1", self.port)):
                    near.close()
                    continue
                self.links += [near, far]
                for ends in [(near, far, True), (far, near, False)]:
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, target, can_lose):
        has_lost = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                has_lost |= can_lose and self.is_mute
                if not has_lost:
                    target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def cut(self):
        self.is_mute = False
        while self.links:
            with self.links.pop() as link, contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


def flood(port, messages):
    """Publishes with QoS 1, far faster than Paho does. Returns once the broker has them."""

    def packet(kind, body):
        head, left = [kind], len(body)
        while left > 127:
            head, left = [*head, left % 128 + 128], left // 128
        return bytes([*head, left]) + body

    left = iter(messages)
    with (
        socket.create_connection(("127.0.0.1", port)) as link,
        link.makefile("rb") as answers,
    ):
        link.sendall(packet(0x10, b"\0\4MQTT\4\2\0\0\0\0"))
        answers.read(4)
        while some := list(itertools.islice(left, 2000)):
            for number, (topic, payload) in enumerate(some, 1):
                start = len(topic).to_bytes(2) + topic.encode() + number.to_bytes(2)
                link.sendall(packet(0x32, start + payload))
            assert len(answers.read(4 * len(some))) == 4 * len(some)


class Senders:
    """The devices, and what the tables must hold."""

    def __init__(self, draw):
        self.draw, self.count, self.seq, self.aliases = draw, 0, 0, METRICS[:]
        self.points, self.metrics = {}, {}

    def birth(self):
        self.draw.shuffle(self.aliases)
        self.seq, now = 0, START_NS // 10**6 + self.count
        metrics = tuple(
            sp.Metric(now, name, sp.DataType.DOUBLE, alias=alias, is_null=True)
            for alias, name in enumerate(self.aliases, 1)
        )
        birth = sp.NBirth(now, 0, metrics).encode(include_dtypes=True)
        return "spBv1.0/grid/NBIRTH/gate", birth

    def readings(self, count):
        for _ in range(count):
            self.count = n = self.count + 1
            point = self.draw.randint(max(0, n - 700), n)
            self.points[point] = n
            yield "lines", f"meter n={n}i {START_NS + point}".encode()
            yield "json/meter", json.dumps({"n": n}).encode()
            if self.draw.random() < 0.01:
                yield self.birth()
            alias, now = self.draw.randint(1, len(METRICS)), START_NS // 10**6 + n
            self.seq, self.metrics[n] = (self.seq + 1) % 256, self.aliases[alias - 1]
            metric = sp.Metric(now, None, sp.DataType.DOUBLE, value=n, alias=alias)
            yield "spBv1.0/grid/NDATA/gate", sp.NData(now, self.seq, (metric,)).encode()


class World:
    def __init__(self, seed, cluster, broker):
        self.draw, self.cluster, self.broker = random.Random(seed), cluster, broker
        self.senders, self.wire = Senders(self.draw), Wire(broker.port, broker.cleanup)
        [self.node], broker.url = cluster.nodes, self.wire.url
        self.pid, self.subscribers = self.node["pid"], {}
        # The numbers of the messages that were under way at a crash.
        self.at_risk = set()

    def start(self):
        assert self.broker.process.poll() is None, "the broker has ended"
        for name, flags in FLAGS.items():
            arguments = (self.cluster, name, flags, name)
            self.subscribers[name] = self.broker.subscriber(*arguments)

    def stop(self, how):
        """Whether each has ended cleanly."""
        for process in self.subscribers.values():
            process.send_signal(how)
        said = [it.communicate()[0] for it in self.subscribers.values()]
        return all("took" in it for it in said)

    def send(self):
        count = self.draw.choice([1, 40, 600, 5000])
        flood(self.broker.port, self.senders.readings(count))

    def has_last(self, db, query):
        return rows(self.cluster, db, query) == [{"n": self.senders.count}]

    def settle(self):
        flood(self.broker.port, [self.senders.birth(), *self.senders.readings(1)])
        last = self.senders.metrics[self.senders.count]
        until(lambda: self.has_last("lines", "SELECT max(n) AS n FROM meter"))
        until(lambda: self.has_last("json", "SELECT max(n) AS n FROM pulse"))
        until(lambda: self.has_last("spark", f"SELECT max({last}) AS n FROM sparkplug"))

    def lose_acknowledgements(self):
        self.settle()
        self.wire.is_mute = True
        self.send()
        self.wire.cut()

    def cut_while_the_cluster_stalls(self):
        os.kill(self.pid, signal.SIGSTOP)
        self.send()
        self.wire.cut()
        self.send()
        os.kill(self.pid, signal.SIGCONT)

    def restart_broker(self):
        self.send()
        self.broker.stop()
        self.broker.start()

    def restart_node(self):
        def answers(status):
            try:
                return self.cluster.call("GET", "/ready").status == status
            except OSError:
                return status is None

        self.send()
        os.kill(self.pid, signal.SIGKILL)
        until(lambda: answers(None))
        self.send()
        with open(self.node["log"], "ab") as log:
            options = {"env": os.environ | self.node["env"], "stderr": log}
            self.pid = self.broker.spawn(self.node["argv"], **options).pid
        until(lambda: answers(200))

    def restart_subscribers(self, how=signal.SIGTERM):
        """Whether that was a crash. A stop is one if the last connection's messages have yet to come again."""
        if how == signal.SIGTERM:
            self.settle()
        self.send()
        is_clean = self.stop(how)
        self.send()
        self.start()
        return not is_clean

    def crash_subscribers(self):
        return self.restart_subscribers(signal.SIGKILL)

    def play_round(self, may_crash):
        faults = [self.lose_acknowledgements, self.cut_while_the_cluster_stalls]
        faults += [self.restart_broker, self.restart_node, self.restart_subscribers]
        faults += [self.crash_subscribers] * 2 * may_crash
        first, has_crashed = self.senders.count, False
        self.start()
        flood(self.broker.port, [self.senders.birth()])
        for fault in self.draw.choices(faults, k=STEPS):
            print(fault.__name__, "after", self.senders.count)
            has_crashed |= bool(fault())
        self.settle()
        assert self.stop(signal.SIGTERM)
        self.at_risk |= set(range(first, self.senders.count + 1) if has_crashed else ())

    def compare(self):
        senders, numbers = self.senders, range(1, self.senders.count + 1)
        query = f"SELECT CAST(time AS BIGINT) - {START_NS} AS point, n FROM meter"
        points = {it["point"]: it["n"] for it in rows(self.cluster, "lines", query)}
        assert points == senders.points
        pulses = rows(self.cluster, "json", "SELECT n FROM pulse")
        copies = Counter(it["n"] for it in pulses)
        assert copies.keys() == set(numbers)
        assert {n for n, count in copies.items() if count > 1} <= self.at_risk
        metrics = rows(self.cluster, "spark", "SELECT * FROM sparkplug")
        saved = {(it[name], name) for it in metrics for name in METRICS if name in it}
        assert saved <= senders.metrics.items()
        missing = {n for n, _ in senders.metrics.items() - saved}
        assert missing <= self.at_risk
        query = "SELECT count(*) AS n FROM mqtt_rejected"
        aside = {name: rows(self.cluster, name, query) for name in FLAGS}
        assert (aside["lines"], aside["json"]) == (None, None)
        assert len(missing) <= (aside["spark"] or [{"n": 0}])[0]["n"]


@pytest.mark.parametrize("seed", SEEDS)
def test_every_row_is_as_the_model_says(seed, tmp_path):
    with started(nodes=1) as cluster, contextlib.ExitStack() as cleanup:
        broker = Broker(tmp_path, cleanup)
        broker.start()
        world = World(seed, cluster, broker)
        for number in range(ROUNDS):
            world.play_round(may_crash=number % 2 == 1)
            world.compare()
