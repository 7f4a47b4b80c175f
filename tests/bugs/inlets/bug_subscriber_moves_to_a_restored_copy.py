"""After an outage, `subscribe` goes on saving into a restored copy that was started at one node's address, though its own cluster is back.

Kind: loss
Promise: MQ1 (a message is acknowledged "only once it is saved"), and docs/operate/backup.md, which lets a restored cluster run "beside the original"
Takes: several faults
Shows: always. 0.9.0 does so only if it asks in the copy's first seconds, before that has evicted the original's nodes.
Trigger: both nodes are killed. Meanwhile the last backup is restored into another store, and served from the second node's address, with another
    secret. Then the first node, which `--url` names, comes back. In the control the copy has an address that no node has had.
Expected: every message is in the original. Those from the outage and all later ones are only in the copy, and the broker has been told to forget them.
Cause: src/client/nodes.rs, `Nodes::leads_to`, asks a URL that was once proven only for the cluster's ID, which a restored copy shares. `is_of` asks
    for a common run against that, but a new copy lists the original's runs too. The subscriber then renews its list of nodes from the copy, and stays.
Fix: know a cluster by something that outlasts its runs and that a restore changes, such as its bucket's identity.
Siblings: `windlass write` and whatever else uses `Nodes`.
"""

import signal

from cluster import PORT, Process, http, up, wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, comes_true, publish

with up("--nodes", "2", "--store-nodes", "1", "--", "--memory", "512MiB") as cluster:
    broker = Broker(cluster)
    subscriber, device = broker.subscriber("plant", "--topic", "a"), broker.device()
    named, second = cluster.nodes

    def send(number: int) -> None:
        publish(device, "a", [f"t v={number} {1_740_787_200 + number}"])

    def has(node: Process, number: int) -> bool:
        return b'"v"' in http(f"{node.url}/api/v3/query_sql?db=plant&q=SELECT+v+FROM+t+WHERE+v={number}", cluster.token)[1]

    def beside(model: Process, port: int, flags: dict[str, str], **variables: str) -> Process:
        name, argv = f"copy-{model.entry['name']}", model.entry["argv"]
        flags = flags | {"--dir": str(cluster.folder / name), "--listen": f"127.0.0.1:{port}"}
        env = model.entry["env"] | variables | {"WINDLASS_PID_FILE": str(cluster.folder / f"{name}.pid")}
        argv = [flags.get(before, word) for before, word in zip(["", *argv], argv, strict=False)]
        process = Process(model.entry | {"argv": argv, "env": env, "url": f"http://127.0.0.1:{port}", "log": cluster.folder / f"{name}.log"})
        process.start()
        cluster.children.append(process.child)
        return process

    send(0)
    wait_for("the first message", lambda: has(named, 0))
    assert cluster.command("backup", "backup").returncode == 0
    store = beside(cluster.stores[0], PORT + 850, {})
    wait_for("the other store", store.ready)
    keys = [f"--store-{it}-key={store.entry['env'][f'WINDLASS_STORE_{it.upper()}_KEY']}" for it in ("access", "secret")]
    restored = cluster.command("restore", "backup", "--store", store.url, *keys)
    assert restored.returncode == 0, restored
    for node in cluster.nodes:
        node.stop(signal.SIGKILL)
    flags = {"--store": store.url, "--peer-listen": f"127.0.0.1:{PORT + 450}"}
    copy = beside(second, PORT + (50 if CONTROL else 1), flags, WINDLASS_PEER_SECRET="the secret of the copy")
    wait_for("the copy", lambda: has(copy, 0), 120)
    send(1)
    # The subscriber tries each address about once a second.
    comes_true(lambda: has(copy, 1), 15)
    named.start()
    wait_for("the original", lambda: has(named, 0), 120)
    send(2)
    wait_for("the last message", lambda: has(named, 2) or has(copy, 2), 120)
    found = [[number for number in range(3) if has(node, number)] for node in (named, copy)]
conclude(found[0] != [0, 1, 2], f"of the messages 0 to 2, the original has {found[0]} and the copy {found[1]}")
