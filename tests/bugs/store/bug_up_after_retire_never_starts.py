"""Once a store process of an `up` cluster has been retired, `up` never opens the folder again.

Kind: outage
Promise: S8, C6
Takes: plain use
Shows: always
Trigger: `up --store-nodes 4`, a write, `stores retire 3`, Ctrl-C, and `up` again, first as it is and then with --store-nodes 3. The control retires nothing.
Expected: one of the two runs prints `ready`, and the row is there.
Got: the first starts no node, and gives up on the retired process after 2 minutes. The second is refused: "holds data on 4 store processes, not 3".
Cause: src/up/supervisor.rs:44-47 waits for /ready of every store process, which a retired one never gives, and src/up/mod.rs:148 allows no other number.
Siblings: upgrade/retired_store_process_blocks_roll is the same wait in a roll.
"""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import PORT, Cluster, product
from finding import CONTROL, conclude
from network import read, save


@contextlib.contextmanager
def opened(folder: Path, *flags: str) -> Iterator[Cluster | None]:
    """None if `up` exits, or is not ready in 40 s."""
    said = folder / "up.log"
    with said.open("w") as log:
        child = subprocess.Popen([product(), "up", "--port", str(PORT), "--nodes", "1", *flags], cwd=folder, stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + 40
        while not (is_ready := said.read_text().startswith("ready")) and child.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        print(f"$ windlass up {' '.join(flags)}: {said.read_text()[:200].splitlines()[:1]}")
        yield Cluster(product(), folder) if is_ready else None
    finally:
        child.terminate()
        child.wait()


with tempfile.TemporaryDirectory() as name:
    with opened(Path(name), "--store-nodes", "4") as cluster:
        assert cluster
        save(cluster, cluster.nodes[0], "plant", "t v=1i 1")
        assert CONTROL or cluster.command("stores", "retire", "3").returncode == 0
    rows = None
    for flags in ([], ["--store-nodes", "3"]):
        with opened(Path(name), *flags) as cluster:
            if cluster:
                rows = read(cluster, cluster.nodes[0], "plant", "SELECT v FROM t")
                break
conclude(rows != [{"v": 1}], f"the folder opens, with {rows}" if rows else "no `up` opens the folder")
