"""A node that crashes just after a write, and is next started with 0.8.1, keeps its last rows in its folder after their final drop.

Kind: leak
Promise: `--now` erases for good; a node's folder keeps erased rows for 30 minutes at most (crates/gather/README.md)
Takes: a crash within 0.75 s of a write, which the operator answers with a roll back
Shows: always
Trigger: The node is killed just after a write. In the control the kill is 3 s later, when the slot's spare has gone.
Cause: 0.8.1 does not know the folder of the spares (src/serve/spares.rs).
"""

import signal
import time
from pathlib import Path

from cluster import previous, product, up, wait_for
from finding import CONTROL, conclude

TEXT = "the-name-of-a-customer"

with up("--nodes", "1", "--store-nodes", "1", binary=previous()) as cluster:
    node = cluster.nodes[0]

    def holders() -> list[str]:
        files = (it for it in Path(node.entry["dir"]).rglob("*") if "spares" in it.parts and it.is_file())
        return [it.name for it in files if TEXT.encode() in it.read_bytes()]

    assert cluster.command("upgrade", "hold").returncode == 0
    node.restart(product())
    assert cluster.write("plant", "t v=1i 1") == 204
    assert cluster.write("plant", f't name="{TEXT}" 2') == 204
    time.sleep(3 if CONTROL else 0)
    node.stop(signal.SIGKILL)
    assert CONTROL or holders(), "the crash left no spare"
    node.start(previous())
    wait_for("the old node", node.ready)
    assert cluster.query("plant", "SELECT count(*) AS n FROM t") == (200, [{"n": 2}])
    assert cluster.command("database", "drop", "plant", "--now").returncode == 0
    left = holders()
conclude(bool(left), f"the erased text is in the spares {left}")
