"""If a node's --dir exists already, every user of the machine can read the tenants' rows from its cache.

Kind: leak
Promise: T12, T2 (T12 names the store's files, which hold the same rows, but not the cache)
Takes: plain use
Shows: always
Trigger: --dir is made by `mkdir`, with mode 755, as a mounted disk has. The node runs with the usual umask of 022, and flushes a row. The user
    `nobody` reads the folder. The control has a umask of 077.
Expected: The cache is private, as `spill` beside it is, and as --dir is if the node makes it.
Got: `cache` has mode 755 and its files 644. The row's text is read from one.
Cause: crates/shard/src/cache/disk.rs:81 makes the folder with the default mode.
Siblings: none seen. The systemd unit gives the folder mode 700.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from cluster import up
from finding import CONTROL, conclude
from rigs import rig_of

backup = rig_of("backup")
NOBODY, TEXT = 65534, "a private reading"

with tempfile.TemporaryDirectory() as parent, up("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s") as cluster:
    os.mkdir(f"{parent}/node")
    for folder in (parent, f"{parent}/node"):
        os.chmod(folder, 0o755)
    os.umask(0o077 if CONTROL else 0o022)
    node = cluster.nodes[0]
    node.entry["argv"][node.entry["argv"].index("--dir") + 1] = f"{parent}/node"
    node.restart()
    backup.need(cluster.write("plant", f't note="{TEXT}" 1') == 204, "a write")
    backup.flush(cluster)
    backup.need(backup.count(cluster, "plant") == 1, "a query")
    holding = lambda: [path for path in Path(parent).rglob("*") if path.is_file() and TEXT.encode() in path.read_bytes()]  # noqa: E731
    backup.wait_for("the cache to hold the row", holding, 10)
    read = [
        subprocess.run(["cat", path.relative_to(parent)], cwd=parent, user=NOBODY, group=NOBODY, extra_groups=[], capture_output=True) for path in holding()
    ]

leaked = sum(TEXT.encode() in done.stdout for done in read)
conclude(leaked > 0, f"another user of the machine reads the row from {leaked} of {len(read)} files of the node's folder")
