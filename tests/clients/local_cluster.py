"""A cluster started with `windlass up`, and plain HTTP calls to it."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

TIMEOUT_S = 60
# The first of each cluster's thousand. `run` gives the tests a network of their own.
FREE_PORTS = list(range(10_000, 32_000, 1000))
# 2025-03-01T00:00:00Z
START_NS = 1_740_787_200 * 10**9


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Any:
        assert self.status == 200, self.body
        return json.loads(self.body)


class Cluster:
    """Each call goes to the next node."""

    def __init__(self, folder: Path) -> None:
        layout = json.loads((folder / "cluster.json").read_text())
        self.token: str = layout["token"]
        self.nodes = [p for p in layout["processes"] if p["role"] == "node"]
        self.pids: list[int] = [p["pid"] for p in layout["processes"]]
        self.urls: list[str] = [node["url"] for node in self.nodes]
        self._rotation = itertools.cycle(self.urls)

    def url(self) -> str:
        return next(self._rotation)

    def ask_only(self, url: str) -> None:
        self._rotation = itertools.cycle([url])

    def call(
        self,
        method: str,
        target: str,
        body: bytes | Iterable[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        url: str | None = None,
    ) -> Reply:
        """Sends one request. A body that is an iterator is sent in chunks."""
        address = urlsplit(url or self.url()).netloc
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        with contextlib.closing(connection):
            sent = {"Authorization": f"Bearer {self.token}", **(headers or {})}
            connection.request(method, target, body, sent)
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())

    def write(self, db: str, lines: str) -> None:
        target = f"/api/v3/write_lp?db={db}&precision=ns"
        reply = self.call("POST", target, lines.encode())
        assert reply.status == 204, reply.body

    def sql(self, db: str, query: str, format: str = "json") -> Reply:
        parameters = urlencode({"db": db, "q": query, "format": format})
        return self.call("GET", f"/api/v3/query_sql?{parameters}")

    def configure(self, method: str, target: str, **document: object) -> Reply:
        reply = self.call(method, target, json.dumps(document).encode())
        assert reply.status < 300, reply.body
        return reply

    def on_every_node(self, target: str) -> None:
        for url in self.urls:
            reply = self.call("POST", target, url=url)
            assert reply.status < 300, reply.body


@contextlib.contextmanager
def started(
    *serve_flags: str,
    nodes: int = 3,
    binary: str | None = None,
    kept: str | None = None,
) -> Iterator[Cluster]:
    """Starts `binary` or $WINDLASS_BINARY, in the folder `kept` or a temporary one."""
    with tempfile.TemporaryDirectory() as temporary, reserved_ports() as port:
        folder = kept or temporary
        flags = ["--dir", folder, "--port", str(port), "--nodes", str(nodes)]
        command = [binary or os.environ["WINDLASS_BINARY"], "up", *flags]
        command += ["--", *serve_flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                is_ready = any(line.startswith("ready") for line in up.stdout or [])
                assert is_ready, "the cluster did not start"
                yield Cluster(Path(folder))
            finally:
                up.terminate()
                up.communicate()


@contextlib.contextmanager
def reserved_ports() -> Iterator[int]:
    first = FREE_PORTS.pop(0)
    try:
        yield first
    finally:
        FREE_PORTS.append(first)


@contextlib.contextmanager
def joined(cluster: Cluster, *flags: str) -> Iterator[None]:
    """Adds a node of $WINDLASS_BINARY that is set up like the last, but for `flags`, and sends it every call."""
    last = cluster.nodes[-1]
    argv = [os.environ["WINDLASS_BINARY"], *last["argv"][1:]]
    for flag in {flag for flag in flags if flag.startswith("--")} & set(argv):
        del argv[argv.index(flag) : argv.index(flag) + 2]
    argv += flags
    for flag in ("--listen", "--peer-listen"):
        host, port = argv[argv.index(flag) + 1].split(":")
        argv[argv.index(flag) + 1] = f"{host}:{int(port) + 1}"
    argv[argv.index("--name") + 1] = "joined"
    argv[argv.index("--dir") + 1] += "-joined"
    url = f"http://{argv[argv.index('--listen') + 1]}"
    env = {
        **os.environ,
        **last["env"],
        "WINDLASS_PID_FILE": f"{last['dir']}-joined.pid",
    }
    with subprocess.Popen(argv, env=env, stderr=subprocess.DEVNULL) as node:
        try:
            deadline = time.monotonic() + TIMEOUT_S
            while True:
                with contextlib.suppress(ConnectionError):
                    if cluster.call("GET", "/ready", url=url).status == 200:
                        break
                assert time.monotonic() < deadline, "the node never became ready"
                time.sleep(0.1)
            cluster.ask_only(url)
            yield
        finally:
            node.kill()


def cpu_seconds(pids: list[int]) -> float:
    stats = (
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids
    )
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf(
        "SC_CLK_TCK"
    )
