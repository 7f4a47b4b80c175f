#!/usr/bin/env python3
"""Measures a standby under the Brightwater mix: its lag, its catching up, a switch and a promotion.

Each site has a network namespace. This program carries the packets between them and holds each for half of the round
trip, so TCP behaves as on a long link. It needs root, Linux and iproute2.
"""

import argparse
import collections
import ctypes
import fcntl
import json
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

LIBC, NEW_NETWORK = ctypes.CDLL(None, use_errno=True), 0x40000000
MAKE_TUN, BARE_PACKETS = 0x400454CA, 0x1001


def wait_for(what: str, condition: Callable[[], object]) -> float:
    """Returns how many seconds that took."""
    began = time.monotonic()
    while time.monotonic() < began + 600:
        with suppress(OSError):
            if condition():
                return round(time.monotonic() - began, 2)
        time.sleep(0.02)
    raise TimeoutError(what)


def carry(ends: list[int], delay: float) -> None:
    """Passes each packet to the other end, late."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    held: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        pause = max(held[0][0] - time.monotonic(), 0) if held else 1
        for end in select.select(ends, [], [], pause)[0]:
            due, other = time.monotonic() + delay, sum(ends) - end
            with suppress(BlockingIOError):
                for _ in range(256):
                    held.append((due, other, os.read(end, 9000)))
        while held and held[0][0] <= time.monotonic():
            os.write(*held.popleft()[1:])


class Site:
    """A cluster whose peer ports and first URL are on its end of the link."""

    def __init__(self, folder: Path, number: int, binary: Path) -> None:
        self.folder, self.binary, self.address = folder, binary, f"192.0.2.{number}"
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        if LIBC.unshare(NEW_NETWORK):
            raise OSError(ctypes.get_errno(), "a network namespace needs root")
        self.network = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.link = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.link, MAKE_TUN, struct.pack("16sH", b"wan", BARE_PACKETS))
        steps = f"link set lo up\nlink set wan mtu 9000 txqueuelen 10000 up\naddress add {self.address}/24 dev wan\n"
        subprocess.run(["ip", "-batch", "-"], input=steps, text=True, check=True)
        self.url = f"http://{self.address}:8181"

    def spawn(self, name: str, *words: str) -> None:
        LIBC.setns(self.network, NEW_NETWORK)
        self.folder.mkdir(exist_ok=True)
        with (self.folder / f"{name}.log").open("ab") as log:
            self.children[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def start_stores(self) -> None:
        peers = [f"127.0.0.1:{8981 + index}" for index in range(3)]
        for index, address in enumerate(peers):
            flags = f"--dir {self.folder}/store{index} --listen {address} --peers {','.join(peers)} --index {index}"
            flags += "" if f"store{index}" in self.children else " --found"
            self.spawn(f"store{index}", str(self.binary), "store", *flags.split())

    def start_nodes(self, count: int, more: str) -> None:
        stores = ",".join(f"http://127.0.0.1:{8981 + index}" for index in range(3))
        for index in range(count):
            flags = f"--name node{index} --dir {self.folder}/node{index} --listen {self.address}:{8181 + index}"
            self.spawn(
                f"node{index}",
                str(self.binary),
                "serve",
                *f"{flags} --store {stores} {more}".split(),
            )

    def kill(self, prefix: str = "") -> None:
        for name in [name for name in self.children if name.startswith(prefix)]:
            self.children[name].kill()
            self.children.pop(name).wait()

    def ask(self, path: str, body: bytes | None = None) -> Any:
        LIBC.setns(self.network, NEW_NETWORK)
        request = urllib.request.Request(
            self.url + path,
            body,
            {"Authorization": f"Bearer {os.environ['WINDLASS_TOKEN']}"},
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=120
        ) as response:
            return (
                json.load(response)
                if "json" in response.headers.get("Content-Type", "")
                else True
            )

    def lag(self) -> float:
        return float(self.ask("/api/standby")["lag_seconds"] or "inf")

    def write(self) -> object:
        return self.ask("/api/v3/write_lp?db=probe", b"probe v=1")

    def cpu_seconds(self) -> float:
        own = [child for name, child in self.children.items() if name != "load"]
        stats = [Path(f"/proc/{child.pid}/stat").read_text().split() for child in own]
        return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")

    def received_bytes(self) -> int:
        LIBC.setns(self.network, NEW_NETWORK)
        return int(Path("/proc/self/net/dev").read_text().split("wan:")[1].split()[0])


@contextmanager
def two_sites(args: argparse.Namespace) -> Iterator[tuple[Site, Site]]:
    for name in [
        "TOKEN",
        "PEER_SECRET",
        "STORE_REPLICA_SECRET",
        "STORE_ACCESS_KEY",
        "STORE_SECRET_KEY",
    ]:
        os.environ[f"WINDLASS_{name}"] = os.urandom(24).hex()
    os.environ["NO_PROXY"] = "*"
    with ExitStack() as stack:
        folder = args.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        first, second = (Site(folder / f"site{it}", it, args.binary) for it in (1, 2))
        fork = multiprocessing.get_context("fork")
        fork.Process(
            target=carry,
            args=([first.link, second.link], args.round_trip / 2000),
            daemon=True,
        ).start()
        for site, more in [(first, ""), (second, f"--standby-of {first.url}")]:
            stack.callback(site.kill)
            site.start_stores()
            site.start_nodes(args.nodes, f"{more} {args.serve_flags}")
            wait_for("a site to start", lambda site=site: site.ask("/ready"))  # type: ignore[misc]
        yield first, second


def watch(primary: Site, standby: Site, seconds: float) -> None:
    def totals() -> list[float]:
        return [
            time.monotonic(),
            primary.cpu_seconds(),
            standby.cpu_seconds(),
            standby.received_bytes() / 1e6,
        ]

    before, lags = totals(), []
    while time.monotonic() < before[0] + seconds:
        lags += [standby.lag()] if "node0" in standby.children else []
        time.sleep(0.1)
    took, *rest = (now - then for now, then in zip(totals(), before, strict=True))
    print(
        "  cores: {:.2f} at the primary, {:.2f} at the standby; link: {:.1f} MB/s".format(
            *(it / took for it in rest)
        )
    )
    if lags:
        lags.sort()
        print(
            f"  lag: median {lags[len(lags) // 2]} s, p99 {lags[len(lags) * 99 // 100]} s, highest {lags[-1]} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", type=Path, default=Path("target/release/windlass").absolute()
    )
    parser.add_argument("--dir", type=Path, help="keeps the data and logs here")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--scale", default="1")
    parser.add_argument(
        "--seconds", type=int, default=150, help="for which the lag is watched"
    )
    parser.add_argument(
        "--away",
        type=int,
        default=60,
        help="seconds for which the standby is then down",
    )
    parser.add_argument("--round-trip", type=float, default=40, help="in milliseconds")
    parser.add_argument("--serve-flags", default="")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with two_sites(args) as (first, second):
        urls = ",".join(
            f"http://{first.address}:{8181 + index}" for index in range(args.nodes)
        )
        mix = f"{args.binary}-load mix --url {urls} --scale {args.scale} --history-interval 30m"
        mix += f" --seed {os.getpid()} --origin {int(time.time())}"
        first.spawn("load", *f"{mix} --preload-only".split())
        assert first.children["load"].wait() == 0, (
            first.folder / "load.log"
        ).read_text()
        first.spawn("load", *f"{mix} --skip-preload --duration 1h".split())
        time.sleep(20)
        print("following")
        watch(first, second, args.seconds)
        print("with the standby down")
        second.kill("node")
        watch(first, second, args.away)
        second.start_nodes(args.nodes, args.serve_flags)
        print(
            "caught up in",
            wait_for("the standby to catch up", lambda: second.lag() < 3),
            "s",
        )
        time.sleep(10)
        took = wait_for(
            "a switch",
            lambda: second.ask("/api/standby/switch", b"") and second.write(),
        )
        print("from the order to switch until a write is acknowledged:", took, "s")
        first.kill("load")
        second.spawn(
            "load",
            *f"{mix} --skip-preload --duration 1h".replace(
                first.address, second.address
            ).split(),
        )
        time.sleep(15)
        print("lag when the site is lost:", first.lag(), "s")
        second.kill()
        took = wait_for(
            "a promotion",
            lambda: first.ask("/api/standby/promote", b"") and first.write(),
        )
        print("from the order to promote until a write is acknowledged:", took, "s")
        second.start_stores()
        second.start_nodes(args.nodes, args.serve_flags)
        wait_for(
            "the old primary to find out",
            lambda: second.ask("/api/standby")["role"] == "superseded",
        )
        flags = f"--url {second.url} --of {first.url} --keep-in {second.folder}"
        second.spawn("rejoin", str(args.binary), "standby", "rejoin", *flags.split())
        took = wait_for(
            "it to rejoin", lambda: second.children["rejoin"].poll() is not None
        )
        print(f"{(second.folder / 'rejoin.log').read_text()}rejoining: {took} s")


if __name__ == "__main__":
    main()
