"""A roll that turns TLS on rejects its first node, though the node is ready and the system trusts its certificate.

Kind: other
Promise: T9, U11
Takes: plain use
Shows: always
Trigger: two plain nodes are rolled with `upgrade roll --exec`, which restarts each with `--tls-cert`. The system trusts the certificate's CA, so by
    docs/operate/cluster.md no `--ca` is needed. The roll starts from an http URL, as it must. The control also gives `--ca`.
Expected: the roll passes.
Got: it fails with "was not ready within 8s of its start" and a verdict against the release, while `windlass upgrade status` at that node's https URL
    works without `--ca`. The level stays held.
Cause: src/client/mod.rs:66 builds a client that trusts no certificate at all if the first URL is http. src/upgrade/fleet.rs:41 uses it for every node's URL.
Siblings: `best_informed` cannot reach a newer https node (src/client/mod.rs:110), and neither can a plain node that judges a release (src/upgrade/watch.rs:43).
"""

import os
import subprocess
import time

from cluster import up
from finding import CONTROL, conclude
from rig import User, certificate, need, until

with up("--nodes", "2", "--", "--grace", "100ms") as cluster:
    ca, cert, key = certificate(cluster.folder)
    os.environ["SSL_CERT_FILE"] = str(ca)
    need(User(cluster).write("plant", "m v=1 1") == 204, "the write")

    def status(url: str) -> int:
        return cluster.command("upgrade", "status", "--url", url, "--token", cluster.token).returncode

    # The command only asks for the restart, which this script then carries out.
    words = ["upgrade", "roll", "--url", cluster.nodes[0].url, "--token", cluster.token, "--no-judge", "--timeout", "8s"]
    words += ["--exec", 'touch "restart-$NODE_NAME"', *(["--ca", ca] if CONTROL else [])]
    roll = subprocess.Popen([cluster.binary, *words], cwd=cluster.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.children.append(roll)
    restarted, deadline = [], time.monotonic() + 70
    while roll.poll() is None:
        need(time.monotonic() < deadline, "the roll does not end")
        for node in cluster.nodes:
            if node not in restarted and (cluster.folder / f"restart-{node.entry['name']}").exists():
                node.stop()
                node.entry["env"] |= {"WINDLASS_TLS_CERT": str(cert), "WINDLASS_TLS_KEY": str(key), "WINDLASS_PEER_CA": str(ca)}
                node.url = node.url.replace("http:", "https:")
                node.start()
                until("the node to be ready with TLS", node.ready, 6)
                need(status(node.url) == 0, "the system trusts the node")
                restarted.append(node)
        time.sleep(0.05)
    said = roll.communicate()[0]
    print(said)
    need(restarted, f"the roll restarted nothing: {said}")
    conclude(
        roll.returncode != 0, f"{len(restarted)} of 2 nodes came back ready with TLS, and the roll exits {roll.returncode}: {said.strip().splitlines()[-1]}"
    )
