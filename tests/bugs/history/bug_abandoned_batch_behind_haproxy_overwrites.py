"""Behind the shipped HAProxy, a batch of ordinary size whose client gave up long ago is begun all the same, and replaces a later acknowledged value.

Kind: loss
Promise: W20: "A write whose client has closed the connection before its turn comes is dropped", and a close after 0.1 s "counts as giving up"
    (docs/reference/http-api.md). Only the request's head and the start of its body had reached the node, so W24 may excuse it
Takes: an ordinary fault: a node stalls for longer than a client waits
Shows: always
Trigger: Through deploy/haproxy.cfg and without TLS, a client sends 10,000 lines with v=1 to a paused node, and closes its socket half a second later.
    v=2 is saved through another node, and the first goes on. The control sends 100 lines.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: The body's end and the close wait together at the balancer, behind the node's full window. They arrive together, and `Stream::peer`
    (crates/server/src/listener/socket.rs) goes by arrival. So the client passes for half-closed, and the balancer's kernel acknowledges the probe.
Siblings: bug_abandoned_write_behind_haproxy_overwrites.py, with one line. By the code, a body that waits unread in its database's queue needs no pause.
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
OTHERS = "".join(f"\nt,s=turbine{number} v=1i 1700000000000000000" for number in range(99 if CONTROL else 9999))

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
                client = HTTPConnection("127.0.0.1", BALANCER, timeout=15)
                headers = {"Authorization": f"Bearer {rig.token}"}
                client.request("POST", write_path("plant"), f"t,s=s{at} v=0i 1", headers)
                client.getresponse().read()
                slow.send(signal.SIGSTOP)
                time.sleep(0.05)
                client.request("POST", write_path("plant"), f"t,s=s{at} v=1i 1{OTHERS}", headers)
                time.sleep(0.5)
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
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older batch whose client had closed its connection")
