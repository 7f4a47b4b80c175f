"""Kubernetes' own API server, controllers and scheduler, with six machines in three zones that exist only as records."""

import json
import secrets
import ssl
import subprocess
from pathlib import Path
from typing import Any

from private_network import eventually, request, run

URL = "https://127.0.0.1:6443"
ZONE = "topology.kubernetes.io/zone"
MACHINES = {f"{zone}{number}": zone for zone in "abc" for number in (1, 2)}

Json = dict[str, Any]


class ControlPlane:
    def __init__(self, folder: Path) -> None:
        self.folder, self.token, self.config = (
            folder,
            secrets.token_hex(16),
            folder / "kubeconfig",
        )
        self.processes: list[subprocess.Popen[bytes]] = []

    def start(self) -> None:
        key, certificate, tokens = (
            self.folder / name for name in ("api.key", "api.crt", "tokens.csv")
        )
        subject = ["-subj", "/CN=api", "-addext", "subjectAltName=IP:127.0.0.1"]
        run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-keyout",
            key,
            "-out",
            certificate,
            *subject,
        )
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        self.tls = ssl.create_default_context(cafile=certificate)
        self.kubectl(
            "config",
            "set-cluster",
            "test",
            f"--server={URL}",
            f"--certificate-authority={certificate}",
        )
        self.kubectl("config", "set-credentials", "admin", f"--token={self.token}")
        self.kubectl(
            "config",
            "set-context",
            "test",
            "--cluster=test",
            "--user=admin",
            "--namespace=windlass",
        )
        self.kubectl("config", "use-context", "test")
        self.spawn("etcd", f"--data-dir={self.folder}/etcd", "--unsafe-no-fsync")
        self.spawn(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1",
            "--advertise-address=10.0.0.1",
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=10.96.0.0/16",
            f"--tls-cert-file={certificate}",
            f"--tls-private-key-file={key}",
            f"--token-auth-file={tokens}",
            "--service-account-issuer=test",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--feature-gates=PodTopologyLabelsAdmission=true",
        )
        eventually(
            "the API server is ready",
            lambda: request(f"{URL}/readyz", self.tls, self.token)[0] == 200,
        )
        common = [
            f"--kubeconfig={self.config}",
            "--leader-elect=false",
            "--secure-port=0",
        ]
        self.spawn(
            "kube-controller-manager",
            *common,
            "--controllers=*,-node-lifecycle-controller",
        )
        self.spawn("kube-scheduler", *common)
        self.add_machines_and_disks()

    def add_machines_and_disks(self) -> None:
        disks = {
            "metadata": {
                "name": "zonal",
                "annotations": {"storageclass.kubernetes.io/is-default-class": "true"},
            },
            "provisioner": "kubernetes.io/no-provisioner",
            "volumeBindingMode": "WaitForFirstConsumer",
        }
        self.call("POST", "/apis/storage.k8s.io/v1/storageclasses", disks)
        for name, zone in MACHINES.items():
            room = {"cpu": "16", "memory": "64Gi", "pods": "100"}
            status = {
                "capacity": room,
                "allocatable": room,
                "conditions": [{"type": "Ready", "status": "True"}],
            }
            labels = {ZONE: zone, "kubernetes.io/hostname": name}
            self.call(
                "POST",
                "/api/v1/nodes",
                {"metadata": {"name": name, "labels": labels}, "status": status},
            )
            in_zone = {
                "matchExpressions": [{"key": ZONE, "operator": "In", "values": [zone]}]
            }
            disk = {
                "storageClassName": "zonal",
                "capacity": {"storage": "100Gi"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": "/unused"},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}},
            }
            self.call(
                "POST",
                "/api/v1/persistentvolumes",
                {"metadata": {"name": name}, "spec": disk},
            )

    def spawn(self, *argv: str) -> None:
        with (self.folder / f"{argv[0]}.log").open("w") as log:
            self.processes.append(subprocess.Popen(argv, stdout=log, stderr=log))

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def kubectl(self, *words: str | Path) -> str:
        return run(
            "kubectl",
            f"--kubeconfig={self.config}",
            f"--cache-dir={self.folder}/cache",
            *words,
        )

    def attempt(
        self, method: str, path: str, body: Json | None = None
    ) -> tuple[int, Json]:
        status, text = request(
            URL + path,
            self.tls,
            self.token,
            json.dumps(body).encode() if body else None,
            method,
        )
        return status, json.loads(text) if status else {}

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        status, reply = self.attempt(method, path, body)
        assert status in (200, 201), f"{method} {path}: {reply}"
        return reply
