"""Rehearsing an upgrade on a restored copy restarts a node of the running original, and no node of the copy.

Kind: outage
Promise: W23, U9, U11
Takes: plain use
Shows: always
Trigger: a cluster of three runs, with nodes that are named after their hosts as in docs/operate/cluster.md. Its backup is restored, and one node with
    another name and peer secret serves the copy, as docs/operate/backup.md allows. `upgrade roll --exec` is then given the copy's URL and a command that,
    like the runbook's, acts on $NODE_HOST. In the control the operator first runs `upgrade forget` for the three, which no document asks for.
Expected: the command is run for the copy's node alone, or the roll is refused.
Got: it is run for a machine of the original, which would get the untried release with no hold, no judge and no --undo-exec. The roll then says that
    the node "is down, and if it is retired" to forget it, and not that it has restarted it.
Cause: a restore keeps the original's roster, so its running nodes are absent nodes of the copy. crates/roll/src/step.rs:206 starts absent nodes first, and
    src/upgrade/restart.rs:50 takes their hosts from their names. Nothing asks whether such a host runs a member of another cluster.
Siblings: with --no-judge the first step is a sixth of the roster. The absent nodes also keep the copy's level from rising by itself.
"""

import json
import os
import subprocess

from cluster import PORT, Process, http, product, wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import folder, must, need, new_bucket, put_rows, small, tool

with minio() as gateway, folder() as place, small(nodes=3) as original:
    put_rows(original, "plant", 0, 100)
    must(original, "backup", place / "backup")
    bucket = new_bucket(gateway)
    need(tool("restore", place / "backup", *bucket.flags()).returncode == 0, "the restore")

    address = f"127.0.0.1:{PORT + 100}"
    argv = [product(), "serve", "--listen", address, "--name", "staging1", *bucket.flags()]
    env = os.environ | {"WINDLASS_TOKEN": original.token, "WINDLASS_PEER_SECRET": "the copy has a secret of its own"}
    original.children.append(child := subprocess.Popen(argv, env=env, stderr=subprocess.DEVNULL))
    copy = Process({"pid": child.pid, "url": f"http://{address}"})
    wait_for("the copy", copy.ready)

    def counts_three_as_absent() -> bool:
        status, body = http(f"{copy.url}/api/cluster", original.token)
        return status == 200 and len(json.loads(body)["absent"]) == 3

    wait_for("the copy to count the three as absent", counts_three_as_absent)
    of_copy = ("--url", copy.url, "--token", original.token)

    hosts = [node.entry["name"] for node in original.nodes]
    for host in hosts if CONTROL else []:
        need(tool("upgrade", "forget", host, *of_copy).returncode == 0, f"forgetting {host}")
    # The command only notes where it would have gone.
    (noted := place / "hosts").touch()
    tool("upgrade", "roll", *of_copy, "--window", "1s", "--timeout", "3s", "--exec", f'echo "$NODE_HOST" >> {noted}')
    reached = noted.read_text().split()
    need(all(node.ready() for node in original.nodes), "the original runs")
    need(reached or not CONTROL, "the roll ran its command")
conclude(any(host in hosts for host in reached), f"the roll of the copy ran its command on {reached}, and the running original has {hosts}")
