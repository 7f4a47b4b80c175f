"""A real InfluxDB 1.6 on loopback, which reports to nobody."""

import contextlib
import os
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

START_S = 60
CONFIG = """
reporting-enabled = false
reporting-disabled = true
bind-address = "127.0.0.1:0"
[meta]
dir = "{folder}/meta"
[data]
dir = "{folder}/data"
wal-dir = "{folder}/wal"
query-log-enabled = false
[monitor]
store-enabled = false
[http]
bind-address = "127.0.0.1:{port}"
log-enabled = false
"""


@contextlib.contextmanager
def influxdb() -> Iterator[str]:
    """Starts $INFLUXD, and gives its URL."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    with tempfile.TemporaryDirectory() as folder:
        config = Path(folder, "influxdb.conf")
        config.write_text(CONFIG.format(folder=folder, port=port))
        command = [os.environ["INFLUXD"], "-config", str(config)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
            try:
                wait_for(url, server)
                yield url
            finally:
                server.kill()


def wait_for(url: str, server: subprocess.Popen[bytes]) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + START_S
    while server.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            opener.open(f"{url}/ping").close()
            return
        time.sleep(0.1)
    raise RuntimeError("InfluxDB did not start")
