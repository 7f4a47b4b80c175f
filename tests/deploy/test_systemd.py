"""Has systemd check the units, and runs their commands with their settings. systemd itself starts nothing here."""

import contextlib
import secrets
import subprocess
from pathlib import Path

import pytest
from private_network import BINARY, DEPLOY, Network, eventually, request, run

INSTALLED = "/usr/local/bin/windlass"


@pytest.mark.parametrize("unit", ["windlass.service", "windlass-store.service"])
def test_systemd_finds_no_fault_in_a_unit(unit: str, tmp_path: Path) -> None:
    (tmp_path / unit).write_text(
        (DEPLOY / "systemd" / unit).read_text().replace(INSTALLED, str(BINARY))
    )
    assert run("sh", "-c", 'systemd-analyze verify "$0" 2>&1', tmp_path / unit) == ""


def start(
    unit: str, host: str, address: str, folder: Path, filled_in: dict[str, str]
) -> subprocess.Popen[bytes]:
    def settings(path: Path) -> dict[str, str]:
        lines = (
            path.read_text()
            .replace("%H", host)
            .replace("[::]", address)
            .replace("/var/", f"{folder}/")
            .splitlines()
        )
        return dict(
            line.split("=", 1)
            for line in lines
            if "=" in line and not line.startswith("#")
        )

    service = settings(DEPLOY / "systemd" / unit)
    env = dict(word.split("=", 1) for word in service["Environment"].split())
    example = settings(DEPLOY / "systemd" / Path(service["EnvironmentFile"]).name)
    env |= {name: value or filled_in[name] for name, value in example.items()}
    if host == "store1":
        env["WINDLASS_STORE_FOUND"] = "true"
    return subprocess.Popen(
        service["ExecStart"].replace(INSTALLED, str(BINARY)).split(), env=env
    )


def test_the_units_and_their_example_settings_make_a_cluster_that_stops_cleanly(
    tmp_path: Path,
) -> None:
    network, names = (
        Network(tmp_path, ipv6=False),
        ["TOKEN", "PEER_SECRET", "STORE_REPLICA_SECRET"],
    )
    shared = {
        f"WINDLASS_{name}": secrets.token_hex(24)
        for name in [*names, "STORE_ACCESS_KEY", "STORE_SECRET_KEY"]
    }
    addresses = {
        host: network.new_address(host)
        for host in ("store1", "store2", "store3", "db1")
    }
    with contextlib.ExitStack() as cleanup:
        processes = []
        for index, (host, address) in enumerate(addresses.items()):
            own = {"WINDLASS_STORE_INDEX": str(index), "WINDLASS_STORE_ZONE": host}
            own["WINDLASS_ZONE"] = host
            unit = "windlass.service" if host == "db1" else "windlass-store.service"
            processes.append(start(unit, host, address, tmp_path / host, shared | own))
            cleanup.callback(processes[-1].kill)
        eventually(
            "the node is ready",
            lambda: request("http://db1:8181/ready", None)[0] == 200,
        )
        assert (
            request(
                "http://db1:8181/api/v3/write_lp?db=plant",
                None,
                shared["WINDLASS_TOKEN"],
                b"t v=1",
            )[0]
            == 204
        )
        for process in reversed(processes):
            process.terminate()
            assert process.wait(180) == 0
