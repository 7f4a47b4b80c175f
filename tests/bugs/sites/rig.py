"""One or two sites of real processes. Each runs under a group ID of its own, by which `nft` cuts the link between them."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from cluster import PORT, Cluster, Process, product, verdict, wait_for
from finding import keep_logs


class Site(Cluster):
    def __init__(self, folder: Path, number: int, flags: Sequence[str]) -> None:
        self.port, self.group = PORT + 1000 * number, 62000 + number
        folder.mkdir(exist_ok=True)
        said = folder / "up.log"
        with said.open("w") as log:
            argv = [product(), "up", "--port", str(self.port), *flags]
            self.parent = subprocess.Popen(argv, cwd=folder, stdout=log, stderr=log, group=self.group)
        wait_for("'ready'", lambda: "\nready" in "\n" + said.read_text() or self.parent.poll() is not None, 180)
        need(self.parent.poll() is None, said.read_text())
        super().__init__(product(), folder)
        self.url = self.nodes[0].url

    def kill(self, *processes: Process) -> None:
        """Without any named, all."""
        processes = processes or tuple(self.processes)
        for process in processes:
            if process.alive():
                process.send(signal.SIGKILL)
        wait_for("the kills", lambda: not any(it.alive() for it in processes))

    def revive(self) -> None:
        for it in self.processes:
            if not it.alive():
                with open(it.entry["log"], "ab") as log:
                    it.child = subprocess.Popen(it.entry["argv"], env=os.environ | it.entry["env"], stdout=log, stderr=log, group=self.group)
                it.pid = it.child.pid

    def await_ready(self) -> None:
        wait_for("every process to be ready", lambda: all(it.ready() for it in self.processes), 120)

    def ask(self, method: str, path: str, body: Any = None, node: int = 0, token: str = "", seconds: float = 70, **keys: Any) -> tuple[int, str, Any]:
        """The status, the text and the headers. Status 0 is no answer, and -1 no connection."""
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        with contextlib.closing(HTTPConnection(urlsplit(self.nodes[node].url).netloc, timeout=seconds)) as connection:
            try:
                target = f"{path}?{urlencode(keys)}" if keys else path
                connection.request(method, target, text and text.encode(), {"Authorization": f"Bearer {token or self.token}"})
                reply = connection.getresponse()
                return reply.status, reply.read().decode(errors="replace"), reply.headers
            except (OSError, HTTPException) as error:
                return -isinstance(error, ConnectionRefusedError), repr(error), {}

    def save(self, db: str, lines: str) -> None:
        wait_for("a write to be acknowledged", lambda: self.write(db, lines) == 204)

    def must(self, *words: str) -> str:
        done = self.command(*words)
        need(done.returncode == 0, f"`{' '.join(words)}` to succeed: {done.stderr}")
        return done.stdout

    def sql(self, db: str, sql: str, node: int = 0) -> Any:
        """The rows, or the text of a refusal."""
        for _ in range(300):
            status, text, _ = self.ask("POST", "/api/v3/query_sql", {"db": db, "q": sql}, node)
            if status not in (-1, 0, 503):
                break
            time.sleep(0.2)
        return json.loads(text) if status == 200 else f"{status} {text}"

    def standing(self, node: int = 0) -> dict[str, Any]:
        status, text, _ = self.ask("GET", "/api/standby", node=node)
        return json.loads(text) if status == 200 else {}

    def await_role(self, role: str) -> None:
        wait_for(f"the role {role}", lambda: all(self.standing(n).get("role") == role for n in range(len(self.nodes))), 120)

    def catch_up(self) -> None:
        """Waits until this standby says that it has all that was acknowledged before the call."""
        began = time.monotonic()
        wait_for("the standby", lambda: time.monotonic() - began > (self.standing().get("lag_seconds") or 1e9), 120)

    def feed(self, db: str, cursor: str = "", **keys: Any) -> tuple[int, list[dict[str, Any]], str]:
        """Reads until it has caught up or is refused. Gives the last status, the lines, and the cursor or the refusal."""
        lines, deadline = [], time.monotonic() + 120
        while True:
            status, text, headers = self.ask("GET", "/api/feed", db=db, cursor=cursor, **keys)
            if status == 200:
                lines += [json.loads(line) for line in text.split("\n") if line]
                cursor = lines.pop()["cursor"]
                if headers.get("Windlass-Caught-Up") == "true":
                    return status, lines, cursor
            elif status not in (-1, 0, 503) or time.monotonic() > deadline:
                return status, lines, text
            else:
                time.sleep(0.2)


def need(holds: object, what: str) -> None:
    if not holds:
        verdict(False, f"the script needed {what}")


def rfc3339(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


@contextlib.contextmanager
def site(*serve: str, number: int = 0, nodes: int = 2, flags: Sequence[str] = ("--store-nodes", "1"), of: Site | None = None) -> Iterator[Site]:
    with tempfile.TemporaryDirectory() as folder:
        source = ["--standby-of", str(of.folder / ".windlass")] if of else []
        made = Site(Path(folder), number, ["--nodes", str(nodes), *flags, *source, "--", *serve])
        try:
            yield made
        finally:
            made.kill()
            made.parent.terminate()
            made.parent.wait()
            keep_logs(folder)


@contextlib.contextmanager
def pair(*serve: str, nodes: int = 2) -> Iterator[tuple[Site, Site]]:
    """A primary and its standby."""
    with site(*serve, nodes=nodes) as east, site(*serve, number=1, nodes=nodes, of=east) as west:
        yield east, west


@contextlib.contextmanager
def link_cut(one: Site, other: Site) -> Iterator[None]:
    """It needs a network namespace of its own."""
    need([name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))] == [], "a network namespace of its own")
    rules = "".join(f"meta skgid {a.group} tcp dport {b.port}-{b.port + 999} drop;" for a, b in ((one, other), (other, one)))
    subprocess.run(["nft", f"add table inet link {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet link"], check=True)
