"""Installs deploy/kubernetes as docs/operate/deploying.md says, and upgrades, rolls back and drains it under writes."""

import functools
import itertools
import json
import os
import secrets
import shutil
import ssl
import threading
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from control_plane import MACHINES, ControlPlane, Json
from kubelet import NAMESPACE, Kubelet
from private_network import BINARY, DEPLOY, Network, eventually, request, run

SETS = "statefulset/windlass", "statefulset/windlass-store"

# Fewer nodes and a shorter grace than shipped, to save time.
OVERLAY = """
resources: [deploy/{variant}]
images: [{{name: windlass, newTag: first}}]
replicas: [{{name: windlass, count: 3}}]
patches:
  - target: {{kind: StatefulSet, name: windlass}}
    patch: |
      kind: StatefulSet
      metadata: {{name: windlass}}
      spec: {{template: {{spec: {{containers: [{{name: windlass, env: [{{name: WINDLASS_GRACE, value: 3s}}]}}]}}}}}}
"""


class Installation:
    def __init__(self, api: ControlPlane, kubelet: Kubelet, variant: str) -> None:
        self.api, self.kubelet, self.variant, self.token = (
            api,
            kubelet,
            variant,
            secrets.token_hex(24),
        )
        self.tls: ssl.SSLContext | None = None
        self.statuses: list[int] = []

    def install(self) -> None:
        folder, kubectl = self.api.folder, self.api.kubectl
        kubectl("apply", "-f", DEPLOY / "kubernetes/base/namespace.yaml")
        names = ["peer-secret", "access-key", "secret-key", "replica-secret"]
        values = {"token": self.token} | {name: secrets.token_hex(24) for name in names}
        kubectl(
            "create",
            "secret",
            "generic",
            "windlass",
            *(f"--from-literal={k}={v}" for k, v in values.items()),
        )
        if self.variant == "tls":
            self.make_certificate()
        shutil.copytree(DEPLOY / "kubernetes", folder / "mine/deploy")
        (folder / "mine/kustomization.yaml").write_text(
            OVERLAY.format(variant=self.variant)
        )
        first_start = "configmap", "windlass-first-start"
        kubectl("create", *first_start, "--from-literal=WINDLASS_STORE_FOUND=true")
        kubectl("apply", "--warnings-as-errors", "-k", folder / "mine")
        self.settle()
        kubectl("delete", *first_start)
        cluster = json.loads(self.windlass("upgrade", "status", "--json"))["cluster_id"]
        kubectl(
            "create", "configmap", "windlass", f"--from-literal=cluster-id={cluster}"
        )

    def make_certificate(self) -> None:
        ca_key, ca, key, certificate = (
            self.api.folder / it for it in ("ca.key", "ca.crt", "tls.key", "tls.crt")
        )
        make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
        run(
            *make,
            "-keyout",
            ca_key,
            "-out",
            ca,
            "-subj",
            "/CN=ca",
            "-addext",
            "keyUsage=critical,keyCertSign",
        )
        names = "subjectAltName=DNS:*.windlass-nodes.windlass.svc,DNS:*.windlass-store.windlass.svc"
        leaf = [
            "-subj",
            "/CN=windlass",
            "-addext",
            names,
            "-addext",
            "basicConstraints=CA:FALSE",
        ]
        run(
            *make,
            "-CA",
            ca,
            "-CAkey",
            ca_key,
            "-keyout",
            key,
            "-out",
            certificate,
            *leaf,
        )
        self.api.kubectl(
            "create",
            "secret",
            "generic",
            "windlass-tls",
            *(f"--from-file={it}" for it in (ca, key, certificate)),
        )
        self.tls = ssl.create_default_context(cafile=ca)

    def settle(self) -> None:
        for name in SETS:
            self.api.kubectl("rollout", "status", name, "--timeout=180s")
        eventually(
            "every pod is ready",
            lambda: len(self.serving("windlass") + self.serving("windlass-store")) == 6,
        )

    def pods(self, app: str) -> list[Json]:
        return list(
            self.api.call("GET", f"{NAMESPACE}/pods?labelSelector=app%3D{app}")["items"]
        )

    def serving(self, app: str) -> list[Json]:
        """The pods that a Service would send requests to."""
        staying = [
            pod for pod in self.pods(app) if "deletionTimestamp" not in pod["metadata"]
        ]
        ready = ("Ready", "True")
        return [
            pod
            for pod in staying
            if ready
            in [
                (it["type"], it["status"]) for it in pod["status"].get("conditions", [])
            ]
        ]

    def url(self, turn: int = 0) -> str:
        pods = self.serving("windlass")
        name = pods[turn % len(pods)]["metadata"]["name"]
        return f"{'https' if self.tls else 'http'}://{name}.windlass-nodes.windlass.svc:8181"

    def windlass(self, *words: str) -> str:
        trust = {"WINDLASS_CA": str(self.api.folder / "ca.crt")} if self.tls else {}
        return run(
            BINARY,
            *words,
            env={"WINDLASS_URL": self.url(), "WINDLASS_TOKEN": self.token} | trust,
        )

    def write_until(self, done: threading.Event) -> None:
        for row in itertools.takewhile(
            lambda _: not done.wait(0.05), itertools.count(1)
        ):
            url = f"{self.url(row)}/api/v3/write_lp?db=plant&precision=ns"
            self.statuses.append(
                request(url, self.tls, self.token, f"t v={row}i {row}".encode())[0]
            )

    def count_rows(self) -> int:
        query = urllib.parse.urlencode(
            {"db": "plant", "q": "SELECT count(*) AS n FROM t"}
        )
        return int(
            json.loads(
                request(f"{self.url()}/api/v3/query_sql?{query}", self.tls, self.token)[
                    1
                ]
            )[0]["n"]
        )

    def evicts(self, name: str) -> bool:
        eviction = {
            "apiVersion": "policy/v1",
            "kind": "Eviction",
            "metadata": {"name": name},
        }
        status, reply = self.api.attempt(
            "POST", f"{NAMESPACE}/pods/{name}/eviction", eviction
        )
        assert status in (201, 429), reply
        return status == 201

    def images(self, app: str) -> list[str]:
        return [pod["spec"]["containers"][0]["image"] for pod in self.pods(app)]


@pytest.fixture(params=["base", "tls"], ids=["plain-ipv4", "tls-ipv6"])
def site(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Installation]:
    network, api = (
        Network(tmp_path, ipv6=request.param == "tls"),
        ControlPlane(tmp_path),
    )
    first = (
        Path(os.environ.get("WINDLASS_PREVIOUS_BINARY", BINARY))
        if request.param == "base"
        else BINARY
    )
    kubelet = Kubelet(
        api,
        network,
        {
            "windlass:first": first,
            "windlass:next": BINARY,
            "windlass:bad": Path("/bin/false"),
        },
    )
    with ThreadPoolExecutor() as threads:
        try:
            api.start()
            running = threads.submit(kubelet.run)
            yield Installation(api, kubelet, request.param)
            kubelet.stopped.set()
            running.result()
        finally:
            kubelet.stopped.set()
            api.stop()


def roll_and_roll_back(site: Installation) -> None:
    kubectl = site.api.kubectl
    site.windlass("upgrade", "hold")
    kubectl("set", "image", SETS[0], "windlass=windlass:bad")
    eventually(
        "the bad image is tried", lambda: "windlass:bad" in site.images("windlass")
    )
    time.sleep(2)
    assert site.images("windlass").count("windlass:bad") == 1
    kubectl("rollout", "undo", SETS[0])
    site.settle()
    for name in SETS:
        kubectl("set", "image", name, "windlass=windlass:next")
        site.settle()
    assert (
        site.images("windlass") + site.images("windlass-store") == ["windlass:next"] * 6
    )
    for name in reversed(SETS):
        kubectl("rollout", "undo", name)
        site.settle()
    assert (
        site.images("windlass") + site.images("windlass-store")
        == ["windlass:first"] * 6
    )


def drain_a_machine(site: Installation) -> None:
    for app in ("windlass", "windlass-store"):
        first, second = (pod["metadata"]["name"] for pod in site.pods(app)[:2])
        eventually(
            "the budget allows one eviction", functools.partial(site.evicts, first)
        )
        assert not site.evicts(second)
        site.settle()
    machine = site.pods("windlass-store")[0]["spec"]["nodeName"]
    site.api.kubectl("drain", machine, "--delete-emptydir-data", "--timeout=180s")
    site.settle()
    assert machine not in [
        pod["spec"]["nodeName"]
        for pod in site.pods("windlass") + site.pods("windlass-store")
    ]


def test_a_cluster_over_three_zones_is_upgraded_rolled_back_and_drained_with_no_failed_write(
    site: Installation,
) -> None:
    site.install()
    for app in ("windlass", "windlass-store"):
        assert sorted(MACHINES[pod["spec"]["nodeName"]] for pod in site.pods(app)) == [
            "a",
            "b",
            "c",
        ]
    zones = {
        it.env.get("WINDLASS_STORE_ZONE") for it in site.kubelet.containers.values()
    }
    assert zones == {None, "a", "b", "c"}
    done = threading.Event()
    with ThreadPoolExecutor() as threads:
        writing = threads.submit(site.write_until, done)
        try:
            roll_and_roll_back(site)
            drain_a_machine(site)
        finally:
            done.set()
        writing.result()
    assert set(site.statuses) == {204}
    assert site.count_rows() == len(site.statuses)
    assert (
        "WINDLASS_CLUSTER_ID"
        in [it for it in site.kubelet.containers.values() if "serve" in it.argv][-1].env
    )
