"""deploy/haproxy.cfg, in front of a cluster that is being rolled."""

import contextlib
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from influxdb_client_3 import InfluxDBClient3
from local_cluster import started

RECIPE = Path(__file__).resolve().parents[2] / "deploy" / "haproxy.cfg"


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_writes_and_flight_queries_go_on_through_a_roll(tmp_path: Path) -> None:
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(started())
        with socket.create_server(("127.0.0.1", 0)) as spare:
            port = spare.getsockname()[1]
        recipe = RECIPE.read_text().replace("bind :8181", f"bind 127.0.0.1:{port}")
        for number, url in enumerate(cluster.urls, 1):
            recipe = recipe.replace(f"db{number}:8181", urlsplit(url).netloc)
        (tmp_path / "haproxy.cfg").write_text(recipe)
        haproxy = subprocess.Popen(["haproxy", "-db", "-f", tmp_path / "haproxy.cfg"])
        cleanup.callback(haproxy.wait)
        cleanup.callback(haproxy.terminate)
        while haproxy.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    break
            time.sleep(0.05)

        client = InfluxDBClient3(
            f"http://127.0.0.1:{port}", token=cluster.token, database="plant"
        )
        folder = Path(cluster.nodes[0]["dir"]).parent
        flags = ["upgrade", "roll", "--no-judge", "--dir", str(folder)]
        roll = cleanup.enter_context(
            subprocess.Popen([os.environ["WINDLASS_BINARY"], *flags])
        )
        rows = 0
        while roll.poll() is None:
            rows += 1
            client.write(f"t v=1 {rows}")
            counted = client.query("SELECT count(*) AS n FROM t")
            assert counted.to_pylist() == [{"n": rows}]
        assert (roll.returncode, rows > 0) == (0, True)
