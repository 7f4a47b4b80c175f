"""Runs the unchanged programs as a service manager would, and aims faults at them.

It needs root and a network namespace of its own. Each process has its own group ID,
by which the firewall knows its packets.
"""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from record import Recorder

from client import HTTP_PORT, MQTT_PORT, PG_PORT, TOKEN, call

PEER_PORT, STORE_PORT = 12400, 12800
STORES = [f"127.0.0.1:{STORE_PORT + n}" for n in range(3)]
SETTINGS = {
    "WINDLASS_TOKEN": TOKEN,
    "WINDLASS_URL": f"http://127.0.0.1:{HTTP_PORT}",
    "WINDLASS_PEER_SECRET": "p" * 48,
    "WINDLASS_STORE": ",".join(f"http://{address}" for address in STORES),
    "WINDLASS_STORE_ACCESS_KEY": "a" * 24,
    "WINDLASS_STORE_SECRET_KEY": "s" * 48,
    "WINDLASS_STORE_REPLICA_SECRET": "r" * 48,
}


@dataclass
class Service:
    name: str
    argv: list[str]
    group: int
    port: int = 0
    inner_port: int = 0
    zone: str = ""
    once: list[str] = field(default_factory=list)
    wanted: bool = False
    child: subprocess.Popen[bytes] | None = None

    def ready(self) -> bool:
        return call(self.port, "GET", "/ready", seconds=2).status == 200

    def send(self, number: int) -> None:
        if self.child:
            self.child.send_signal(number)


class Rig:
    def __init__(self, folder: Path, settings: dict[str, str]) -> None:
        self.folder, self.recorder = folder, Recorder(folder, "rig")
        self.env = {"PATH": os.environ["PATH"], **SETTINGS, **settings}
        self.services: list[Service] = []
        self.nodes: list[Service] = []
        self.stores: list[Service] = []
        self.lock, self.closed = threading.Lock(), False
        threading.Thread(target=self.supervise, daemon=True).start()

    def add(self, name: str, program: Path, words: str) -> Service:
        link = self.folder / f"{name}.bin"
        link.symlink_to(program)
        service = Service(name, [str(link), *words.split()], 7000 + len(self.services))
        self.services.append(service)
        return service

    def found(
        self, program: Path, nodes: int, query_nodes: int, flags: str = ""
    ) -> None:
        for n, address in enumerate(STORES):
            name, zone = f"store{n}", "abc"[n]
            words = f"store --dir {name} --listen {address} --index {n} --zone {zone}"
            store = self.add(name, program, f"{words} --peers {','.join(STORES)}")
            store.port = store.inner_port = STORE_PORT + n
            store.zone = zone
            needs_found = "--found" in self.command(program, "store", "--help").stdout
            store.once = ["--found"] if n == 0 and needs_found else []
            self.stores.append(store)
        self.start(self.stores)
        for n in range(nodes + query_nodes):
            name, zone = f"node{n}", "abc"[n % 3]
            words = (
                f"serve --name {name} --dir {name} --zone {zone}"
                f" --listen 127.0.0.1:{HTTP_PORT + n} --pg-listen 127.0.0.1:{PG_PORT + n}"
                f" --role {'node' if n < nodes else 'query'} {flags}"
            )
            node = self.add(name, program, words)
            node.port, node.inner_port, node.zone = HTTP_PORT + n, PEER_PORT + n, zone
            self.nodes.append(node)
        self.start(self.nodes)

    def subscribe(self, program: Path) -> Service:
        (self.folder / "mosquitto.conf").write_text(
            f"listener {MQTT_PORT} 127.0.0.1\nallow_anonymous true\n"
            "max_queued_messages 0\nuser root\nlog_type subscribe\n"
        )
        broker = self.add("broker", Path("/usr/sbin/mosquitto"), "-c mosquitto.conf")
        words = f"subscribe --db plant --mqtt mqtt://127.0.0.1:{MQTT_PORT}"
        words += " --topic plant/# --client-id one --precision ns"
        subscriber = self.add("subscriber", program, words)
        broker.wanted = subscriber.wanted = True
        log, deadline = self.folder / "broker.log", time.monotonic() + 60
        while not (log.exists() and "plant/#" in log.read_text()):
            assert time.monotonic() < deadline, "nobody has subscribed"
            time.sleep(0.2)
        return subscriber

    def supervise(self) -> None:
        while not self.closed:
            with self.lock:
                for service in self.services:
                    if service.child and service.child.poll() is not None:
                        code, service.child = service.child.returncode, None
                        facts = {"name": service.name, "code": code}
                        self.recorder.add("exit", time.monotonic(), **facts)
                    if service.wanted and not service.child:
                        self.spawn(service)
            time.sleep(0.2)

    def spawn(self, service: Service) -> None:
        with (self.folder / f"{service.name}.log").open("ab") as log:
            service.child = subprocess.Popen(
                service.argv + service.once,
                cwd=self.folder,
                env=self.env,
                group=service.group,
                stdout=log,
                stderr=log,
            )
        service.once = []
        (self.folder / f"{service.name}.pid").write_text(str(service.child.pid))

    def start(self, services: list[Service], seconds: float = 180) -> None:
        for service in services:
            service.wanted = True
        deadline = time.monotonic() + seconds
        while late := [it.name for it in services if it.port and not it.ready()]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"not ready after {seconds} s: {late}")
            time.sleep(0.2)

    def stop(self, services: list[Service], number: int = signal.SIGKILL) -> None:
        with self.lock:
            children = [service.child for service in services if service.child]
            for service in services:
                service.wanted = False
                service.send(number)
        for child in children:
            child.wait()

    def wipe(self, service: Service) -> None:
        shutil.rmtree(self.folder / service.name, ignore_errors=True)

    def cut(self, side: list[Service], others: list[Service], both: bool) -> None:
        """Drops what `side` sends to `others`. Clients still reach everybody."""
        rules = []
        for a, b in [(side, others), (others, side)][: 1 + both]:
            groups = ",".join(str(service.group) for service in a)
            ports = ",".join(str(service.inner_port) for service in b)
            rules.append(f"meta skgid {{{groups}}} tcp dport {{{ports}}} drop;")
        chain = f"chain out {{ type filter hook output priority 0; {' '.join(rules)} }}"
        table = f"table inet cut {{\n{chain}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def heal(self) -> None:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)

    def command(self, program: Path, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [program, *words],
            cwd=self.folder,
            env=self.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=420,
            check=False,
        )

    @staticmethod
    def install(program: Path) -> str:
        """The shell command by which `upgrade roll` restarts a node into `program`."""
        return (
            f"name=$(echo $NODE_NAME | sed s/.*:1280/store/); ln -sf {program} $name.bin;"
            " pid=$(cat $name.pid); kill $pid || exit;"
            " while [ -e /proc/$pid ]; do sleep 0.1; done"
        )

    def close(self) -> None:
        self.stop(self.services)
        self.closed = True
