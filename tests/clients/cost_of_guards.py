"""What the access log, the limits and sign-on add to the CPU time of the utility mix.

    WINDLASS_BINARY=target/release/windlass python tests/clients/cost_of_guards.py

Three clusters take the same load at the same time, so that whatever else the machine does slows them alike. One has
an ordinary token. The others have a log and limits on each database, and a token with limits or a signed one.
"""

from __future__ import annotations

import argparse
import base64
import contextlib
import http.server
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, cpu_seconds, started

WARM_UP_S = 10
EVERYTHING = [
    {"resource_type": "db", "resource_names": ["*"], "actions": ["read", "write"]}
]


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


@contextlib.contextmanager
def issuer(folder: str) -> Iterator[tuple[str, str]]:
    """Gives its URL and a token."""
    key = f"{folder}/key"
    subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True)
    shown = subprocess.check_output(
        ["openssl", "rsa", "-in", key, "-noout", "-modulus"]
    )
    modulus = encoded(bytes.fromhex(shown.decode().removeprefix("Modulus=")))

    class Documents(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            keys = [{"kty": "RSA", "n": modulus, "e": "AQAB"}]
            self.send_response_only(200)
            self.end_headers()
            both = {"issuer": url, "jwks_uri": url, "keys": keys}
            self.wfile.write(json.dumps(both).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Documents) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        claims = {"iss": url, "aud": "w", "sub": "s", "groups": "g", "exp": 2**32}
        parts = (json.dumps(it).encode() for it in ({"alg": "RS256"}, claims))
        message = ".".join(map(encoded, parts))
        sign = ["openssl", "dgst", "-sha256", "-sign", key]
        signature = subprocess.check_output(sign, input=message.encode())
        yield url, f"{message}.{encoded(signature)}"
        server.shutdown()


def load(cluster: Cluster, token: str, *flags: str) -> None:
    tool = Path(os.environ["WINDLASS_BINARY"]).with_name("windlass-load")
    reach = ["--url", ",".join(cluster.urls), "--token", token]
    ran = subprocess.run(
        [tool, "mix", *reach, *flags], capture_output=True, text=True, check=False
    )
    wanted = ("wrong, lost", "failed requests at", "acknowledgement p99", " points/s")
    lines = [it for it in ran.stdout.splitlines() if any(w in it for w in wanted)]
    print(*lines or ran.stderr.splitlines()[-1:], sep="\n")


def token_for(way: str, cluster: Cluster, signed: str) -> str:
    path, limits = "/api/v3/configure", {}
    if way != "plain":
        limits = {"points_per_second": 10**8, "queries": 1000}
        for it in cluster.call("GET", f"{path}/database?format=json").json():
            db = it["iox::database"]
            cluster.configure(
                "PUT", f"{path}/database/limits", db=db, series=10**8, future="1h"
            )
    if way == "signed":
        cluster.configure("PUT", f"{path}/group", name="g", permissions=EVERYTHING)
        return signed
    made = cluster.configure(
        "POST", f"{path}/token", token_name="t", permissions=EVERYTHING, **limits
    )
    return str(json.loads(made.body)["token"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", default="0.05")
    parser.add_argument("--seconds", type=int, default=30)
    args = parser.parse_args()
    mix = f"--utility --scale {args.scale} --analysts 0 --history-interval 6h --audit-every 400"
    mix += f" --seed {int(time.time())} --origin {int(time.time())}"
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        url, signed = stack.enter_context(issuer(folder))
        guards = f"--oidc-issuer {url} --oidc-audience w --audit-log {folder}/log"
        ways = {"plain": "", "limited": guards, "signed": guards}
        clusters = {
            way: stack.enter_context(started("--memory", "2GiB", *flags.split()))
            for way, flags in ways.items()
        }
        pool = stack.enter_context(ThreadPoolExecutor())

        def prepare(way: str) -> str:
            load(clusters[way], clusters[way].token, *mix.split(), "--preload-only")
            return token_for(way, clusters[way], signed)

        tokens, start = list(pool.map(prepare, ways)), int(time.time()) + 3
        mix += f" --skip-preload --start-at {start} --warm-up {WARM_UP_S}s --duration {args.seconds}s"
        for cluster, token in zip(clusters.values(), tokens, strict=True):
            pool.submit(load, cluster, token, *mix.split())
        time.sleep(start + WARM_UP_S - time.time())
        before = {way: cpu_seconds(it.pids) for way, it in clusters.items()}
        time.sleep(args.seconds)
        used = {way: cpu_seconds(it.pids) - before[way] for way, it in clusters.items()}
    for way, seconds in used.items():
        more = seconds / used["plain"] - 1
        print(f"{way}: {seconds / args.seconds:.3f} cores, {more:+.1%}")


if __name__ == "__main__":
    main()
