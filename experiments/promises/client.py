"""What every client shares: plain HTTP, and a balancer that probes `/ready`."""

from __future__ import annotations

import json
import random
import threading
import time
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from record import Recorder

HTTP_PORT, PG_PORT, MQTT_PORT = 12000, 12900, 11883
TOKEN = "t" * 48
# Longer than any fault, so no client gives up on a request that a node has yet to read.
PATIENCE = 120


@dataclass
class Reply:
    """The status is 0 if no whole answer came."""

    status: int
    text: str
    port: int
    caught_up: bool = False

    def facts(self) -> dict[str, Any]:
        facts: dict[str, Any] = {"status": self.status, "node": self.port - HTTP_PORT}
        return facts if 200 <= self.status < 300 else facts | {"error": self.text[:400]}

    def json(self) -> Any:
        return json.loads(self.text) if self.status == 200 and self.text else None


def call(
    port: int,
    method: str,
    path: str,
    body: bytes | dict[str, Any] | None = None,
    seconds: float = PATIENCE,
    headers: dict[str, str] | None = None,
) -> Reply:
    connection = HTTPConnection("127.0.0.1", port, timeout=seconds)
    data = json.dumps(body).encode() if isinstance(body, dict) else body
    try:
        all_headers = {"Authorization": f"Bearer {TOKEN}", **(headers or {})}
        connection.request(method, path, data, all_headers)
        reply = connection.getresponse()
        caught_up = reply.getheader("Windlass-Caught-Up") == "true"
        return Reply(reply.status, reply.read().decode(), port, caught_up)
    except (OSError, HTTPException) as error:
        return Reply(0, repr(error), port)
    finally:
        connection.close()


def query(port: int, db: str, sql: str) -> Reply:
    return call(port, "GET", "/api/v3/query_sql?" + urlencode({"db": db, "q": sql}))


def stamp(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds))


@dataclass
class Plan:
    folder: Path
    nodes: int
    seed: int
    rolling: bool
    rows_a_second: int
    feed_after: float = 0


class Client:
    """One process's view. The driver steers it by the files `stop` and `new`."""

    def __init__(self, plan: Plan, name: str) -> None:
        self.plan, self.add = plan, Recorder(plan.folder, name).add
        self.random = random.Random(f"{plan.seed} {name}")
        self.ports = [HTTP_PORT + n for n in range(plan.nodes)]
        self.ready = dict.fromkeys(self.ports, True)
        for port in self.ports:
            threading.Thread(target=self.probe, args=[port], daemon=True).start()

    def probe(self, port: int) -> None:
        while True:
            self.ready[port] = call(port, "GET", "/ready", seconds=1).status == 200
            time.sleep(0.5)

    def port(self) -> int:
        """Outside a roll, some requests go to nodes that are not ready."""
        ready = [port for port in self.ports if self.ready[port]]
        careless = not self.plan.rolling and self.random.random() < 0.2
        return self.random.choice(self.ports if careless or not ready else ready)

    def running(self) -> bool:
        return not (self.plan.folder / "stop").exists()

    def all_new(self) -> bool:
        """Whether every node has the ways in that the previous release lacks."""
        return (self.plan.folder / "new").exists()
