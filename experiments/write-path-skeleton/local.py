#!/usr/bin/env python3
"""Starts a skeleton cluster on loopback and runs each variant of `floor load` on it in turn."""

import argparse
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import time

PAUSE_AFTER_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/floor")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument(
        "--port", type=int, default=2200, help="the first of those used"
    )
    parser.add_argument(
        "--dir", default=".", help="where the logs go; it must be on a real disk"
    )
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument(
        "--pause",
        type=float,
        default=0,
        help="stops one owner for this many seconds in each run",
    )
    parser.add_argument(
        "variants", nargs="+", help="flags for `floor load`, quoted, after --"
    )
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    ports = range(args.port, args.port + 3 * args.groups + args.nodes)
    for port in (
        ports
    ):  # Fails on a port that is taken, before any process can call whoever has it.
        socket.create_server(("127.0.0.1", port)).close()
    addresses = [f"127.0.0.1:{port}" for port in ports]
    stores, nodes = addresses[: 3 * args.groups], addresses[3 * args.groups :]
    cluster = ["--nodes", *nodes, "--stores", *stores]
    started: list[subprocess.Popen[bytes]] = []

    def start(*arguments: str) -> subprocess.Popen[bytes]:
        started.append(subprocess.Popen([args.binary, *arguments]))
        return started[-1]

    failed = False
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        try:
            for n, address in enumerate(stores):
                leads = ["--followers", *stores[n + 1 : n + 3]] if n % 3 == 0 else []
                start(
                    "store", "--listen", address, "--file", f"{folder}/{n}.log", *leads
                )
            for n, address in enumerate(nodes):
                last = start(
                    "node",
                    "--listen",
                    address,
                    f"--index={n}",
                    f"--threads={args.threads}",
                    *cluster,
                )
            for variant in args.variants * args.rounds:
                load = start(
                    "load",
                    *cluster,
                    *shlex.split(variant),
                    *(["--spare-last"] if args.pause else []),
                )
                if args.pause:
                    time.sleep(PAUSE_AFTER_SECONDS)
                    last.send_signal(signal.SIGSTOP)
                    time.sleep(args.pause)
                    last.send_signal(signal.SIGCONT)
                failed |= load.wait() != 0
        finally:
            for process in reversed(started):
                process.kill()
                process.wait()
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
