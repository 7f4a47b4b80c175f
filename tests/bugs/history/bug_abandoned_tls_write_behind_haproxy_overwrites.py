"""Under TLS and behind the shipped HAProxy, a write or delete whose client gave up long ago is carried out, and takes a value that was acknowledged later.

Kind: loss
Promise: W20: "A write whose client has closed the connection before its turn comes is dropped" (docs/reference/http-api.md); W24; E16
Takes: an ordinary fault: a node stalls for longer than a client waits
Shows: always
Trigger: Through deploy/haproxy.cfg, a client sends v=1, or a delete, over TLS to a paused node. It gives up after 0.4 s, and closes as Go's `tls.Conn`
    and curl do: with `close_notify`, and then the socket. v=2 is saved through another node, and the first goes on. The control sends no `close_notify`.
Expected: the point stays 2.
Got: it is 1, or gone, on every node.
Cause: `Stream::peer` (crates/server/src/listener/socket.rs) measures how long a client waited from its last byte of TCP to its close. Under TLS that
    byte belongs to `close_notify`, so every such client seems to have closed right after its request. `is_abandoned` (connection.rs) then probes it,
    and the balancer's kernel acknowledges the probe.
Siblings: bug_abandoned_write_behind_haproxy_overwrites.py and bug_write_outlives_closed_tls_session.py, which each have one half of the trigger.
"""

import contextlib
import functools
import json
import re
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from http.client import HTTPSConnection
from pathlib import Path

import rig as history
from finding import CONTROL, conclude
from rigs import rig_of

RECIPE, BALANCER = Path(__file__).resolve().parents[3] / "deploy" / "haproxy.cfg", history.PORT + 900
REQUESTS = {
    "write": (history.write_path("plant"), "t,s=write v=1i 1"),
    "delete": ("/api/v3/delete", json.dumps({"db": "plant", "table": "t", "tags": {"s": "delete"}})),
}


def is_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", BALANCER)) == 0


def is_lost(name: str) -> bool:
    client, headers = history.HTTPConnection("127.0.0.1", BALANCER, timeout=15), {"Authorization": f"Bearer {rig.token}"}
    client.request("POST", history.write_path("plant"), f"t,s={name} v=0i 1", headers)
    client.getresponse().read()
    slow.send(signal.SIGSTOP)
    time.sleep(0.05)
    client.request("POST", *REQUESTS[name], headers)
    time.sleep(0.4)
    if not CONTROL:
        client.sock.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.sock.unwrap()
    client.close()
    time.sleep(0.1)
    healthy.save("plant", f"t,s={name} v=2i 1")
    sql = f"SELECT v FROM t WHERE s = '{name}'"
    assert healthy.rows("plant", sql) == [{"v": 2}]
    slow.send(signal.SIGCONT)
    time.sleep(3)
    return all(node.rows("plant", sql) != [{"v": 2}] for node in rig.nodes)


with tempfile.TemporaryDirectory() as folder:
    ca, cert, key = map(str, rig_of("access").certificate(Path(folder)))
    history.HTTPConnection = functools.partial(HTTPSConnection, context=ssl.create_default_context(cafile=ca))
    with history.Rig(3, "--memory", "512MiB", "--tls-cert", cert, "--tls-key", key, "--peer-ca", ca, stores=1) as rig:
        rig.nodes[0].save("plant", "t,s=first v=0i 1")
        healthy = rig.writers()[0]
        slow = rig.besides(healthy, rig.coordinator(), *rig.owners("plant"))
        recipe = RECIPE.read_text().replace("bind :8181", f"bind 127.0.0.1:{BALANCER}").replace("db1:8181", f"127.0.0.1:{slow.port} check-ssl ca-file {ca}")
        (rig.folder / "haproxy.cfg").write_text(re.sub(r".*server db[23] .*\n", "", recipe))
        with subprocess.Popen(["haproxy", "-db", "-q", "-f", rig.folder / "haproxy.cfg"]) as haproxy:
            try:
                history.wait_for("the balancer", is_listening)
                lost = [name for name in REQUESTS if is_lost(name)]
            finally:
                haproxy.kill()
conclude(bool(lost), f"{len(lost)} of 2 acknowledged values were taken by an older request whose client had closed its connection: {lost}")
