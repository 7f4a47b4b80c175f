"""`windlass subscribe` against mosquitto, with Paho as the devices and pysparkplug as an edge node."""
# mypy: allow-untyped-defs, allow-untyped-calls

import contextlib
import itertools
import json
import os
import queue
import re
import shlex
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import paho.mqtt.client as paho
import pysparkplug as sp
import pytest
from local_cluster import START_NS, TIMEOUT_S, started

BINARY = os.environ.get("WINDLASS_BINARY", "")


def until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


def rows(cluster, db, query):
    """None while the table is yet to be made."""
    reply = cluster.sql(db, query)
    return reply.json() if reply.status == 200 else None


def await_count(cluster, db, table, count):
    query = f"SELECT count(*) AS n FROM {table}"
    until(lambda: (rows(cluster, db, query) or [{"n": 0}])[0]["n"] >= count)
    assert rows(cluster, db, query) == [{"n": count}]


class Broker:
    def __init__(self, folder, cleanup):
        with socket.create_server(("127.0.0.1", 0)) as spare:
            self.port = spare.getsockname()[1]
        self.folder, self.cleanup = folder, cleanup
        self.url = f"mqtt://127.0.0.1:{self.port}"

    def spawn(self, command, **options):
        process = self.cleanup.enter_context(subprocess.Popen(command, **options))
        self.cleanup.callback(process.kill)
        return process

    def start(self, more="allow_anonymous true"):
        config = self.folder / "mosquitto.conf"
        config.write_text(
            f"user root\nlog_dest none\nmax_queued_messages 0\npersistence true\n"
            f"persistence_location {self.folder}/\nlistener {self.port} 127.0.0.1\n{more}\n"
        )
        self.process = self.spawn(["mosquitto", "-c", config])

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        until(listens)

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def device(self, prepare=lambda client: None):
        client = paho.Client()
        client.reconnect_delay_set(1, 1)
        prepare(client)
        client.connect("localhost", self.port)
        client.loop_start()
        self.cleanup.callback(client.loop_stop)
        self.cleanup.callback(client.disconnect)
        until(client.is_connected)
        return client

    def command(self, cluster, db, flags, client_id="a"):
        command = [BINARY, "subscribe", "--mqtt", self.url, "--client-id", client_id]
        command += ["--url", cluster.url(), "--token", cluster.token, "--db", db]
        return command + flags.split()

    def subscriber(self, *arguments):
        command = self.command(*arguments)
        options = {"stdout": subprocess.PIPE, "text": True, "cwd": self.folder}
        process = self.spawn(command, **options)
        assert process.stdout.readline().startswith("subscribed")
        return process


@pytest.fixture
def broker(tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Broker(tmp_path, cleanup)


def publish(device, topic, payloads):
    """Returns once the broker has them."""
    for sent in [device.publish(topic, payload, qos=1) for payload in payloads]:
        until(lambda sent=sent: sent._published)


def stopped(subscriber):
    subscriber.terminate()
    said = subscriber.communicate()[0]
    assert subscriber.returncode == 0
    return said.splitlines()[-1]


def rolled(cluster):
    """Gives the nodes' new processes."""
    folder = os.path.dirname(cluster.nodes[0]["dir"])
    roll = [BINARY, "upgrade", "roll", "--no-judge", "--dir", folder]
    subprocess.run(roll, check=True)
    with open(f"{folder}/cluster.json") as file:
        processes = json.load(file)["processes"]
    return [it["pid"] for it in processes if it["role"] == "node"]


def test_no_message_is_lost_while_the_subscriber_the_broker_and_nodes_are_killed(
    broker,
):
    broker.start()
    with started() as cluster:
        device, sent, done = broker.device(), [0], threading.Event()

        def send():
            for first in itertools.count(0, 20):
                # Each message also corrects the point of the one before it.
                lines = (
                    f"t v=-1 {START_NS + n + 1}\nt v={n} {START_NS + n}"
                    for n in range(first, first + 20)
                )
                publish(device, "plant/7", lines)
                sent[0] = first + 20
                if done.is_set():
                    return

        def goes_on():
            goal, query = sent[0] + 100, "SELECT max(v) AS v FROM t"
            until(lambda: (rows(cluster, "db", query) or [{"v": 0}])[0]["v"] > goal)

        def subscribe():
            cluster.ask_only(cluster.urls[0])
            subscriber = broker.subscriber(cluster, "db", "--topic plant/#")
            cluster.ask_only(cluster.urls[1])
            return subscriber

        subscriber, sender = subscribe(), threading.Thread(target=send, daemon=True)
        sender.start()
        broker.cleanup.callback(done.set)
        goes_on()
        nodes = rolled(cluster)
        goes_on()

        # It dies with messages that it has read and that no node has saved.
        os.kill(nodes[0], signal.SIGSTOP)
        goal = sent[0] + 100
        until(lambda: sent[0] > goal)
        subscriber.kill()
        os.kill(nodes[0], signal.SIGKILL)
        cluster.ask_only(cluster.urls[2])
        subscriber = broker.subscriber(cluster, "db", "--topic plant/#")
        cluster.ask_only(cluster.urls[1])
        goes_on()

        broker.stop()
        broker.start()
        goes_on()
        os.kill(nodes[2], signal.SIGKILL)
        goes_on()

        done.set()
        sender.join()
        expected = [{"v": n} for n in [*range(sent[0]), -1]]
        until(lambda: rows(cluster, "db", "SELECT v FROM t ORDER BY time") == expected)
        assert stopped(subscriber).endswith("0 were set aside")


def test_it_subscribes_again_at_a_broker_that_has_lost_everything(cluster, db, broker):
    broker.start()
    subscriber = broker.subscriber(cluster, db, "--topic a")
    broker.stop(signal.SIGKILL)
    broker.start()
    assert subscriber.stdout.readline().startswith("subscribed")
    publish(broker.device(), "a", ["t v=1"])
    await_count(cluster, db, "t", 1)


def test_subscribers_share_json_and_a_stop_repeats_nothing(cluster, db, broker):
    broker.start()
    flags = "--topic $share/all/+/x --format json --table t --topic-tags site"
    subscribers = [broker.subscriber(cluster, db, flags, name) for name in "ab"]
    device = broker.device()
    publish(device, "Ødegård/x", (json.dumps({"n": n}) for n in range(200)))
    await_count(cluster, db, "t", 200)
    assert {stopped(it) for it in subscribers} == {
        "took 100 messages, of which 0 were set aside"
    }
    # These have no times, so one that came again would be another row.
    for name in "ab":
        broker.subscriber(cluster, db, flags, name)
    publish(device, "Ødegård/x", (json.dumps({"n": n}) for n in (200, 201)))
    await_count(cluster, db, "t", 202)
    saved = rows(cluster, db, "SELECT site, n FROM t ORDER BY n")
    assert saved == [{"site": "Ødegård", "n": n} for n in range(202)]


def test_bad_messages_are_set_aside_and_hold_up_no_other(cluster, db, broker):
    broker.start()
    cluster.write(db, "t v=0 0")
    stopped(broker.subscriber(cluster, db, "--topic a --topic old"))
    # A node names only 100 refused lines, and takes no request of this size.
    mistyped = [f't v="text\n{n}" {n}' for n in range(250)]
    huge = "t " + ",".join(f's{n}="{"x" * 1_000_000}"' for n in range(34))
    bad = [*mistyped, 't s="open 1', b"\xff", huge]
    mixed = (it for n, one in enumerate(bad, 1) for it in (one, f"t v={n} {n}"))
    device = broker.device()
    publish(device, "a", mixed)
    publish(device, "old", ["t v=1 999"])
    subscriber = broker.subscriber(cluster, db, "--topic a")
    await_count(cluster, db, "mqtt_rejected", len(bad) + 1)
    await_count(cluster, db, "t", len(bad) + 1)
    assert stopped(subscriber).endswith(f"{len(bad) + 1} were set aside")
    aside = rows(cluster, db, "SELECT * FROM mqtt_rejected ORDER BY time")
    assert [it["payload"] for it in aside[:250]] == mistyped
    assert all("float" in it["reason"] for it in aside[:250])
    assert aside[251]["payload_base64"] == "/w=="
    assert aside[252]["bytes"] == len(huge)
    assert "an earlier run" in aside[253]["reason"]


def test_a_database_without_room_for_bad_messages_takes_the_others(cluster, db, broker):
    cluster.write(db, "t v=0 0")
    order = [BINARY, "database", "limit", db, "--tables", "1"]
    subprocess.run(
        [*order, "--url", cluster.url(), "--token", cluster.token], check=True
    )
    broker.start()
    subscriber, device = broker.subscriber(cluster, db, "--topic a"), broker.device()
    for count in (2, 3):
        publish(device, "a", ["bad", f"t v=1 {count}"])
        await_count(cluster, db, "t", count)
    assert stopped(subscriber).endswith("2 were set aside")
    assert rows(cluster, db, "SELECT * FROM mqtt_rejected") is None


def test_a_wrong_database_leaves_the_messages_at_the_broker(cluster, db, broker):
    broker.start()
    subscriber = broker.subscriber(cluster, "a/b/c", "--topic a")
    publish(broker.device(), "a", ["t v=1"])
    assert subscriber.wait(TIMEOUT_S) == 1
    broker.subscriber(cluster, db, "--topic a")
    await_count(cluster, db, "t", 1)


def test_it_finds_another_node_when_its_own_dies_after_a_roll(broker):
    broker.start()
    with started() as cluster:
        broker.subscriber(cluster, "db", "--topic a")
        os.kill(rolled(cluster)[0], signal.SIGKILL)
        cluster.ask_only(cluster.urls[1])
        publish(broker.device(), "a", ["t v=1"])
        await_count(cluster, "db", "t", 1)


def test_follow_finds_another_node_when_its_own_dies_after_a_roll(broker):
    with started() as cluster:
        cluster.write("db", "t v=0 0")
        cursor, reach = broker.folder / "cursor", ["--url", cluster.urls[0]]
        follow = [BINARY, "follow", "-d", "db", "--cursor-file", cursor, *reach]
        follow += ["--token", cluster.token, "--retry-for", "30s"]
        follower = broker.spawn(follow, stdout=subprocess.PIPE, text=True)
        until(cursor.exists)
        os.kill(rolled(cluster)[0], signal.SIGKILL)
        cluster.ask_only(cluster.urls[1])
        cluster.write("db", "t v=7.5 1")
        assert "7.5" in follower.stdout.readline()


def test_tls_and_a_password(cluster, db, broker):
    cert, key, passwords = (broker.folder / it for it in ("cert", "key", "passwords"))
    make = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=localhost"
    make += " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:false"
    subprocess.run([*make.split(), "-out", cert, "-keyout", key], check=True)
    subprocess.run(["mosquitto_passwd", "-b", "-c", passwords, "me", "pw"], check=True)
    broker.start(f"certfile {cert}\nkeyfile {key}\npassword_file {passwords}")
    broker.url = f"mqtts://localhost:{broker.port}"
    user = "--topic a --mqtt-user me --mqtt-password"
    for flags, cause in [
        (f"{user} pw", "certificate"),
        (f"{user} wrong --mqtt-ca {cert}", "NotAuthorized"),
    ]:
        command = broker.command(cluster, db, flags)
        ran = subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert (ran.returncode, cause in ran.stderr) == (1, True), ran.stderr
    broker.subscriber(cluster, db, f"{user} pw --mqtt-ca {cert}")

    def sign_in(client):
        client.tls_set(str(cert))
        client.username_pw_set("me", "pw")

    publish(broker.device(sign_in), "a", ["t v=1"])
    await_count(cluster, db, "t", 1)


def test_sparkplug_asks_for_the_births_that_it_missed(cluster, db, broker):
    broker.start()
    flags = "--topic spBv1.0/# --format sparkplug"
    subscriber = broker.subscriber(cluster, db, flags)
    node, orders, now = broker.device(), queue.Queue[bytes](), START_NS // 10**6
    node.on_message = lambda *passed: orders.put(passed[2].payload)
    node.subscribe("spBv1.0/grid/NCMD/gate")
    types = sp.DataType
    kinds = [types.INT8, types.INT32, types.INT64, types.UINT32, types.UINT64]
    kinds += [types.FLOAT, types.DOUBLE, types.BOOLEAN, types.STRING]
    first = [-1, -2, -(2**60), 2**32 - 1, 2**64 - 1, 1.5, 0.1, True, "on"]
    second = [-128, -(2**31), 3, 4, 5, -2.5, 1e300, False, 'o"ff']

    def send(kind, seq, values, step):
        is_birth = "Birth" in kind.__name__
        metrics = tuple(
            sp.Metric(now + step, f"m{n}" if is_birth else None, it, None, value, n)
            for n, (it, value) in enumerate(zip(kinds, values), 1)
        )
        topic = f"spBv1.0/grid/{kind.__name__.upper()}/gate"
        payload = kind(now + step, seq, metrics).encode(include_dtypes=is_birth)
        publish(node, topic + "/pump" * (kind is not sp.NBirth), [payload])

    send(sp.DData, 77, first, 0)
    [order] = sp.NCmd.decode(orders.get(timeout=TIMEOUT_S)).metrics
    assert (order.name, order.value) == ("Node Control/Rebirth", True)
    send(sp.NBirth, 0, [], 1)
    send(sp.DBirth, 1, first, 1)
    send(sp.DData, 2, second, 2)
    await_count(cluster, db, "sparkplug", 2)
    tags = {"group_id": "grid", "edge_node": "gate", "device": "pump"}
    assert rows(cluster, db, "SELECT * EXCEPT (time) FROM sparkplug ORDER BY time") == [
        tags | {f"m{n}": value for n, value in enumerate(values, 1)}
        for values in (first, second)
    ]
    [aside] = rows(cluster, db, "SELECT reason FROM mqtt_rejected")
    assert "alias" in aside["reason"]

    # What waits at the broker during a stop is read by the births from before it.
    stopped(subscriber)
    send(sp.DData, 3, first, 3)
    subscriber = broker.subscriber(cluster, db, flags)
    await_count(cluster, db, "sparkplug", 3)
    until(lambda: not list(broker.folder.glob("sparkplug-*")))
    assert stopped(subscriber) == "took 1 messages, of which 0 were set aside"


def test_the_example_of_the_guide_works_as_printed(cluster, db, broker):
    page = (Path(__file__).parents[2] / "docs/use/mqtt.md").read_text()
    blocks = dict(re.findall(r"(?ms)^```(\w+)\n(.*?)^```", page))
    broker.start()
    command = blocks["sh"].replace("mqtt://broker", broker.url).replace("\\\n", "")
    _, *argv = shlex.split(command.replace("--db plant", f"--db {db}"))
    argv += ["--url", cluster.url(), "--token", cluster.token]
    subscriber = broker.spawn([BINARY, *argv], stdout=subprocess.PIPE, text=True)
    assert subscriber.stdout.readline().startswith("subscribed")
    # The second corrects the first, and the third is of another device.
    messages = [blocks["json"].replace('"run"', '"stop", "serial": 1'), blocks["json"]]
    messages.append(blocks["json"].replace('"run"', '"stop", "serial": 2'))
    publish(broker.device(), "plant/north/WT01", messages)
    await_count(cluster, db, "mqtt_rejected", 1)
    row = {"site": "north", "id": "WT01", "kw": 1500.5, "state": "run"}
    assert rows(cluster, db, "SELECT site, id, kw, state FROM turbine") == [row]
    assert len(rows(cluster, db, blocks["sql"])) == 1
