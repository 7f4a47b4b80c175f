"""A cluster of real processes whose links can be cut one by one. It needs root, `nft` and a network namespace of its own.

Each process runs under a group ID of its own, by which nftables tells whose connection a packet belongs to.
A cut drops packets. TCP sends them again, so what was sent during a short cut is delivered late, once it heals.
"""

from __future__ import annotations

import contextlib
import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

PORT, FIRST_GROUP = 12000, 60001


def wait_for(what: str, holds: Callable[[], Any], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)


class Process:
    def __init__(self, rig: Rig, name: str, port: int, peer_port: int, words: list[str]) -> None:
        self.rig, self.name, self.port, self.peer_port = rig, name, port, peer_port
        self.dir, self.log, self.group = rig.folder / name, rig.folder / f"{name}.log", FIRST_GROUP + port - PORT
        self.argv = [os.environ["WINDLASS_BINARY"], *words, "--dir", str(self.dir), "--listen", f"127.0.0.1:{port}"]
        self.child: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return self.name

    def start(self) -> None:
        first = {} if self.child else {"WINDLASS_STORE_FOUND": "true"}
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.argv, env=os.environ | self.rig.env | first, stdout=log, stderr=log, group=self.group)

    def alive(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def send(self, number: int) -> None:
        if self.alive():
            self.child.send_signal(number)

    def stop(self, number: int = signal.SIGKILL, seconds: float = 150) -> None:
        self.send(number)
        if self.child:
            self.child.wait(seconds)

    def wipe(self) -> None:
        shutil.rmtree(self.dir, ignore_errors=True)

    def call(self, method: str, path: str, body: Any = None, seconds: float = 15) -> tuple[int, str]:
        """The status and the text, or status 0 without a whole answer. A body that is not text is sent as JSON."""
        text = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
        connection = HTTPConnection("127.0.0.1", self.port, timeout=seconds)
        try:
            connection.request(method, path, text, {"Authorization": f"Bearer {self.rig.token}"})
            reply = connection.getresponse()
            return reply.status, reply.read().decode(errors="replace")
        except (OSError, HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def begin(self, method: str, path: str, body: Any = "", buffer: int = 0) -> socket.socket:
        """Sends a request on a connection of its own, and leaves the answer unread."""
        text = body if isinstance(body, str) else json.dumps(body)
        connection = socket.socket()
        if buffer:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
        connection.settimeout(60)
        connection.connect(("127.0.0.1", self.port))
        head = f"Host: localhost\r\nAuthorization: Bearer {self.rig.token}\r\nContent-Length: {len(text.encode())}"
        connection.sendall(f"{method} {path} HTTP/1.1\r\n{head}\r\n\r\n{text}".encode())
        return connection

    def ready(self) -> bool:
        return self.call("GET", "/ready", seconds=1)[0] == 200

    def write(self, db: str, lines: str | bytes, seconds: float = 15) -> int:
        return self.call("POST", write_path(db), lines, seconds)[0]

    def save(self, db: str, lines: str | bytes) -> None:
        wait_for("a write to be acknowledged", lambda: self.write(db, lines) == 204)

    def query(self, db: str, sql: str, seconds: float = 15) -> tuple[int, Any]:
        status, text = self.call("GET", query_path(db, sql), seconds=seconds)
        return status, json.loads(text) if status == 200 else text

    def rows(self, db: str, sql: str, seconds: float = 60) -> list[dict[str, Any]]:
        """Asks until there is an answer. An unknown database, table or column counts as no rows."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            status, answer = self.query(db, sql)
            if status == 200:
                return answer
            if status in (400, 404) and re.search("not found|[Nn]o field named|no column|unknown", answer):
                return []
            time.sleep(0.1)
        raise TimeoutError(f"{sql}: {status} {answer}")

    def metric(self, name: str) -> float:
        text = self.call("GET", "/metrics", seconds=3)[1]
        return sum(map(float, re.findall(rf"^windlass_{name}(?:{{.*}})? (\S+)$", text, re.M)))

    def resident(self) -> int:
        with contextlib.suppress(OSError, AttributeError):
            return int(Path(f"/proc/{self.child.pid}/statm").read_text().split()[1]) * 4096
        return 0


def write_path(db: str) -> str:
    return f"/api/v3/write_lp?db={db}&precision=ns"


def query_path(db: str, sql: str, form: str = "json") -> str:
    return f"/api/v3/query_sql?{urlencode({'db': db, 'q': sql, 'format': form})}"


class Rig:
    """`with Rig(5, "--flush-interval", "2s") as rig`. The nodes join in their order, so the first is the steward."""

    def __init__(self, nodes: int = 3, *flags: str, stores: int = 3, store_flags: Iterable[str] = (), keep: Path | None = None) -> None:
        self.keep, self.folder, self.token = keep, keep or Path(tempfile.mkdtemp()), secrets.token_hex(16)
        self.folder.mkdir(parents=True, exist_ok=True)
        names = "PEER_SECRET", "STORE_REPLICA_SECRET", "STORE_ACCESS_KEY", "STORE_SECRET_KEY"
        self.env = {f"WINDLASS_{name}": secrets.token_hex(16) for name in names} | {"WINDLASS_TOKEN": self.token}
        addresses = [f"127.0.0.1:{PORT + 800 + at}" for at in range(stores)]
        self.stores, self.nodes = [], []
        for at in range(stores):
            ring = ["--peers", ",".join(addresses), "--index", str(at)] if stores > 1 else []
            self.stores.append(Process(self, f"store{at + 1}", PORT + 800 + at, PORT + 800 + at, ["store", *ring, *store_flags]))
        bucket = ["--store", ",".join(f"http://{it}" for it in addresses), "--store-bucket", "windlass"]
        threads = [] if "--threads" in flags else ["--threads", "2"]
        for at in range(nodes):
            own = ["--name", f"node{at + 1}", "--peer-listen", f"127.0.0.1:{PORT + 400 + at}"]
            self.nodes.append(Process(self, f"node{at + 1}", PORT + at, PORT + 400 + at, ["serve", *bucket, *own, *threads, *flags]))
        self.processes, self.is_settled = self.stores + self.nodes, False

    def __enter__(self) -> Rig:
        try:
            self.heal()
            for store in self.stores:
                store.start()
            for node in self.nodes:
                node.start()
                wait_for(f"{node} to be ready", node.ready)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.stop()
        if not self.keep:
            shutil.rmtree(self.folder, ignore_errors=True)

    def cut(
        self, calls: Iterable[tuple[Process, Process]] = (), replies: Iterable[tuple[Process, Process]] = (), large: Iterable[tuple[Process, Process]] = ()
    ) -> None:
        """Replaces all cuts. On connections that the first of a pair opens to the second, nothing passes (`calls`), or
        requests arrive and answers do not (`replies`), or packets of over 1,500 bytes do not arrive (`large`), as on a path
        whose jumbo frames have stopped working. Clients reach every node throughout."""
        rules = [f"ct mark {source.group} tcp dport {target.peer_port} meta length > 1500 drop" for source, target in large]
        for source, target in calls:
            rules += [f"ct mark {source.group} tcp {end} {target.peer_port} drop" for end in ("dport", "sport")]
        rules += [f"ct mark {source.group} tcp sport {target.peer_port} tcp flags & psh == psh drop" for source, target in replies]
        marks = [f"meta skgid {it.group} ct direction original ct mark set {it.group}" for it in self.processes]
        out = ["chain out {", "type filter hook output priority 0", *marks, "}"]
        into = ["chain in {", "type filter hook input priority 0", *rules, "}"]
        script = "\n".join(["table ip rig {}", "delete table ip rig", "table ip rig {", *out, *into, "}", ""])
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def heal(self) -> None:
        self.cut()

    def named(self, name: str) -> Process:
        return next(it for it in self.processes if it.name == name)

    def status(self, node: Process | None = None) -> dict[str, Any]:
        for asked in [node] if node else self.nodes:
            status, text = asked.call("GET", "/api/cluster", seconds=3)
            if status == 200:
                return json.loads(text)
        raise ConnectionError("no node describes the cluster")

    def coordinator(self) -> Process:
        return self.named(self.status()["coordinator"])

    def writers(self) -> list[Process]:
        """The first call waits for the end of the empty stream with which the founder began."""
        founder, *others = self.nodes

        def has_empty_stream() -> bool:
            return bool(founder.metric("streams")) and not founder.metric("wal_objects_total") and any(it.metric("streams") for it in others)

        if not self.is_settled:
            wait_for("the first stream to close", lambda: not has_empty_stream())
            self.is_settled = True
        return [node for node in self.nodes if node.metric("streams")]

    def owners(self, db: str, asked: Process | None = None) -> list[Process]:
        return [self.named(row["owner"]) for row in (asked or self.nodes[0]).rows(db, "SELECT owner FROM system.shards") if "owner" in row]

    def besides(self, *taken: Process) -> Process:
        return next(node for node in self.nodes if node not in taken)


def between(some: Iterable[Process], others: Iterable[Process]) -> list[tuple[Process, Process]]:
    """The pairs that cut two sets off from each other, both ways."""
    others = list(others)
    return [pair for a in some for b in others if a is not b for pair in ((a, b), (b, a))]
