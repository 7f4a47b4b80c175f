"""Stands in for the kubelet and the container engine: runs each scheduled pod's command as a plain process.

It departs from the manifest in two ways only. Mounted paths lead into a folder, and `[::]` becomes the pod's own address.
"""

import base64
import re
import ssl
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path

from control_plane import ControlPlane, Json
from private_network import Network, in_url, request

NAMESPACE = "/api/v1/namespaces/windlass"


@dataclass
class Container:
    name: str
    address: str
    argv: list[str]
    env: dict[str, str]
    process: subprocess.Popen[bytes] | None = None
    is_ready: bool | None = None
    is_stopping: bool = False


class Kubelet:
    def __init__(
        self, api: ControlPlane, network: Network, images: dict[str, Path]
    ) -> None:
        self.api, self.network, self.images = api, network, images
        self.containers: dict[str, Container] = {}
        self.stopped = threading.Event()
        # As the kubelet does, probes check no certificate.
        self.probe_tls = ssl.create_default_context()
        self.probe_tls.check_hostname, self.probe_tls.verify_mode = False, ssl.CERT_NONE

    def run(self) -> None:
        try:
            while not self.stopped.wait(0.2):
                for pod in self.api.call("GET", f"{NAMESPACE}/pods")["items"]:
                    if "nodeName" in pod["spec"]:
                        self.tend(pod)
        finally:
            for container in self.containers.values():
                if container.process:
                    container.process.kill()
                    container.process.wait()

    def tend(self, pod: Json) -> None:
        uid, path = (
            pod["metadata"]["uid"],
            f"{NAMESPACE}/pods/{pod['metadata']['name']}",
        )
        container = self.containers.get(uid) or self.containers.setdefault(
            uid, self.prepare(pod)
        )
        running = (
            container.process
            if container.process and container.process.poll() is None
            else None
        )
        if "deletionTimestamp" in pod["metadata"]:
            if not running:
                self.api.attempt(
                    "DELETE",
                    path,
                    {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}},
                )
            elif not container.is_stopping:
                running.terminate()
            container.is_stopping = True
        elif not running:
            with (self.api.folder / f"{container.name}.log").open("a") as log:
                container.process = subprocess.Popen(
                    container.argv, env=container.env, stdout=log, stderr=log
                )
        is_ready = self.probe(pod["spec"]["containers"][0], container.address)
        if is_ready != container.is_ready:
            conditions = [{"type": "Ready", "status": str(is_ready)}]
            status = {
                "phase": "Running",
                "conditions": conditions,
                "podIP": container.address,
            }
            if (
                self.api.attempt(
                    "PATCH",
                    f"{path}/status",
                    {"metadata": {"uid": uid}, "status": status},
                )[0]
                == 200
            ):
                container.is_ready = is_ready

    def probe(self, spec: Json, address: str) -> bool:
        probe = spec["readinessProbe"]["httpGet"]
        port = next(
            port["containerPort"]
            for port in spec["ports"]
            if port["name"] == probe["port"]
        )
        return (
            request(
                f"{probe['scheme'].lower()}://{in_url(address)}:{port}{probe['path']}",
                self.probe_tls,
            )[0]
            == 200
        )

    def prepare(self, pod: Json) -> Container:
        name, spec = pod["metadata"]["name"], pod["spec"]["containers"][0]
        address = self.network.new_address(
            f"{name}.{pod['spec']['subdomain']}.windlass.svc"
        )
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        mounts = {
            mount["mountPath"]: self.folder_of(pod, volumes[mount["name"]])
            for mount in spec["volumeMounts"]
        }
        env: dict[str, str] = {}
        for source in spec.get("envFrom", []):
            env |= self.settings(source["configMapRef"])
        for variable in spec["env"]:
            value = (
                self.value_from(pod, address, variable["valueFrom"])
                if "valueFrom" in variable
                else variable["value"]
            )
            if value is not None:
                value = re.sub(
                    r"\$\((\w+)\)", lambda found: env[found[1]], value
                ).replace("[::]", in_url(address))
                if value.startswith("/"):
                    mount = next(mount for mount in mounts if value.startswith(mount))
                    value = f"{mounts[mount]}{value.removeprefix(mount)}"
                env[variable["name"]] = value
        return Container(
            name, address, [str(self.images[spec["image"]]), *spec["args"]], env
        )

    def value_from(self, pod: Json, address: str, source: Json) -> str | None:
        if secret := source.get("secretKeyRef"):
            return self.secret(secret["name"])[secret["key"]].decode()
        if setting := source.get("configMapKeyRef"):
            return self.settings(setting).get(setting["key"])
        field = source["fieldRef"]["fieldPath"]
        if label := re.fullmatch(r"metadata\.labels\['(.*)'\]", field):
            return str(pod["metadata"]["labels"].get(label[1], ""))
        return (
            address
            if field == "status.podIP"
            else str(pod["metadata"][field.removeprefix("metadata.")])
        )

    def settings(self, reference: Json) -> dict[str, str]:
        path = f"{NAMESPACE}/configmaps/{reference['name']}"
        status, found = self.api.attempt("GET", path)
        return {} if status == 404 and reference["optional"] else dict(found["data"])

    def secret(self, name: str) -> dict[str, bytes]:
        data = self.api.call("GET", f"{NAMESPACE}/secrets/{name}")["data"]
        return {key: base64.b64decode(value) for key, value in data.items()}

    def folder_of(self, pod: Json, volume: Json) -> Path:
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder: Path = (
            self.api.folder
            / "volumes"
            / (claim or f"{pod['metadata']['uid']}-{volume['name']}")
        )
        folder.mkdir(parents=True, exist_ok=True)
        if "secret" in volume:
            for key, value in self.secret(volume["secret"]["secretName"]).items():
                (folder / key).write_bytes(value)
        return folder
