"""Behind the shipped HAProxy, a write whose client has closed its connection is begun all the same, and replaces a value that was acknowledged later.

Kind: loss
Promise: W20: "A write whose client has closed the connection before its turn comes is dropped" (docs/reference/http-api.md); W24
Takes: an ordinary fault: a node stalls for longer than a client waits
Shows: always
Trigger: Through deploy/haproxy.cfg, a client sends v=1 to a paused node, gives up and closes its socket. It writes v=2 to the same point through
    another node, gets 204 and reads 2. The first node goes on. In the control the client connects to the paused node directly.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: HAProxy passes the close on, and the node sees it. crates/server/src/listener/connection.rs:126 then sends a byte ahead, and takes its
    acknowledgement to mean that the client still reads. But it is the balancer's kernel that acknowledges it, so the client counts as half-closed.
Siblings: A write that waits for a new column when its client closes showed it too. By the code, so does any proxy that passes a half-close on.
"""

import re
import signal
import subprocess
import time
from http.client import HTTPConnection
from pathlib import Path

from cluster import http
from finding import CONTROL, conclude
from rig import PORT, Rig, wait_for, write_path

RECIPE, BALANCER, TRIES = Path(__file__).resolve().parents[3] / "deploy" / "haproxy.cfg", PORT + 900, 3

replaced = 0
with Rig(3, "--memory", "512MiB", stores=1) as rig:
    rig.nodes[0].save("plant", "t,s=first v=0i 1")
    healthy = rig.writers()[0]
    slow = rig.besides(healthy, *rig.owners("plant"))
    recipe = RECIPE.read_text().replace("bind :8181", f"bind 127.0.0.1:{BALANCER}").replace("db1:8181", f"127.0.0.1:{slow.port}")
    (rig.folder / "haproxy.cfg").write_text(re.sub(r".*server db[23] .*\n", "", recipe))
    with subprocess.Popen(["haproxy", "-db", "-q", "-f", rig.folder / "haproxy.cfg"]) as haproxy:
        try:
            for at in range(TRIES):
                wait_for("the balancer", lambda: http(f"http://127.0.0.1:{BALANCER}/ready")[0] == 200)
                client = HTTPConnection("127.0.0.1", slow.port if CONTROL else BALANCER, timeout=15)
                headers = {"Authorization": f"Bearer {rig.token}"}
                client.request("POST", write_path("plant"), f"t,s=s{at} v=0i 1", headers)
                client.getresponse().read()
                slow.send(signal.SIGSTOP)
                time.sleep(0.05)
                client.request("POST", write_path("plant"), f"t,s=s{at} v=1i 1", headers)
                time.sleep(0.2)
                client.close()
                time.sleep(0.1)
                healthy.save("plant", f"t,s=s{at} v=2i 1")
                sql = f"SELECT v FROM t WHERE s = 's{at}'"
                assert healthy.rows("plant", sql) == [{"v": 2}]
                slow.send(signal.SIGCONT)
                time.sleep(2)
                replaced += all(node.rows("plant", sql) == [{"v": 1}] for node in rig.nodes)
        finally:
            haproxy.kill()
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older write whose client had closed its connection")
