"""Behind the shipped HAProxy, a write whose client gave up and then left the network is begun all the same, and replaces a later acknowledged value.

Kind: loss
Promise: W20: "A write whose client has closed the connection before its turn comes is dropped"; one that has closed only its sending side is answered "once it
    is seen to be still reading" (docs/reference/http-api.md)
Takes: two ordinary faults: a node stalls for longer than a client waits, and the client's address goes silent after its close, as a finished container's does
Shows: always
Trigger: Through deploy/haproxy.cfg, a client sends v=1 to a paused node, and closes its socket half a second later. Packets to its port are dropped from then
    on. v=2 is saved through another node, and the first goes on. In the control no packet is dropped.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: `is_abandoned` (crates/server/src/listener/connection.rs) takes a client for reading unless a reset comes while it sends its seven bytes. The balancer's
    kernel acknowledges them, and a client that is not there resets nothing. How long the client waited before its close no longer counts.
Siblings: bug_abandoned_write_behind_haproxy_overwrites.py. By reading, the same behind a firewall or NAT that forgets closed connections or drops resets.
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


def silence(port: int) -> None:
    rule = f"tcp sport {BALANCER} tcp dport {port} drop"
    subprocess.run(["nft", f"add table inet gone {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)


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
                client.request("POST", write_path("plant"), f"t,s=s{at} v=1i 1", headers)
                time.sleep(0.5)
                port = client.sock.getsockname()[1]
                client.close()
                time.sleep(0.1)
                if not CONTROL:
                    silence(port)
                healthy.save("plant", f"t,s=s{at} v=2i 1")
                sql = f"SELECT v FROM t WHERE s = 's{at}'"
                assert healthy.rows("plant", sql) == [{"v": 2}]
                slow.send(signal.SIGCONT)
                time.sleep(3)
                replaced += all(node.rows("plant", sql) == [{"v": 1}] for node in rig.nodes)
        finally:
            haproxy.kill()
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older write whose client had closed its connection")
