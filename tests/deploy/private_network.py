"""Addresses, names and requests inside the namespaces that `run` makes."""

import itertools
import os
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
BINARY = Path(os.environ["WINDLASS_BINARY"]).resolve()


def run(
    *argv: str | Path, text: str | None = None, env: dict[str, str] | None = None
) -> str:
    done = subprocess.run(
        argv,
        input=text,
        env=env,
        capture_output=True,
        text=True,
        timeout=300,
        check=False,
    )
    assert done.returncode == 0, f"{argv}: {done.stdout}{done.stderr}"
    return done.stdout


def eventually(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)


def request(
    url: str,
    tls: ssl.SSLContext | None,
    token: str = "",
    body: bytes | None = None,
    method: str | None = None,
) -> tuple[int, bytes]:
    """The status is 0 if there was no answer."""
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    try:
        sent = urllib.request.Request(url, body, headers, method=method)
        with urllib.request.build_opener(*handlers).open(sent, timeout=10) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError as error:
        return 0, str(error).encode()


def in_url(address: str) -> str:
    return f"[{address}]" if ":" in address else address


class Network:
    def __init__(self, folder: Path, ipv6: bool) -> None:
        assert os.getpid() == 1, "start these tests with tests/deploy/run"
        self.hosts, self.ipv6, self.numbers = folder / "hosts", ipv6, itertools.count(2)
        self.names = {"localhost": "127.0.0.1"}
        self.hosts.write_text("127.0.0.1 localhost\n")
        run("ip", "link", "set", "lo", "up")
        run("mount", "--bind", self.hosts, "/etc/hosts")

    def new_address(self, name: str) -> str:
        """A loopback address that has not been used, to which `name` now leads."""
        number = next(self.numbers)
        self.names[name] = f"fd00::{number}" if self.ipv6 else f"127.0.0.{number}"
        if self.ipv6:
            run(
                "ip",
                "address",
                "replace",
                f"{self.names[name]}/128",
                "dev",
                "lo",
                "nodad",
            )
        # In place and never shorter, so that a lookup meanwhile does not find the file empty.
        with self.hosts.open("r+") as file:
            file.write(
                "".join(
                    f"{address:<16} {each}\n" for each, address in self.names.items()
                )
            )
        return self.names[name]
