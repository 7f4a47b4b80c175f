"""`verify` calls a sound bucket damaged, since it takes the work of a running cluster for holes in the past.

Kind: other
Promise: `verify` needs no stop, and names only what is lost or damaged (docs/operate/damage.md)
Takes: nothing
Shows: never so far. It guards the search for holes, which has only the neighbours of a lost object to go by
Trigger: Under writes and a short undo window, a shard is split, rows are deleted and brought back, a database is copied, a node is killed, and the level is
    lowered and raised. `verify` runs again and again meanwhile. The control only writes.
Cause: none
Siblings: bug_verify_passes_lost_contents_or_kept_manifest.py
"""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from network import write
from rig import SPLITTING, START, must, need, quiet_moment, said, split

with up("--nodes", "2", "--store-nodes", "1", "--", "--flush-interval", "1s", "--undo-window", "25s", *SPLITTING) as cluster, ThreadPoolExecutor() as pool:
    has_ended = threading.Event()

    def keep_writing() -> None:
        for at in itertools.takewhile(lambda _: not has_ended.wait(0.05), itertools.count()):
            write(cluster, cluster.nodes[0], ("plant", "other")[at % 2], "\n".join(f"u,id=d{n} v={at}i {START + at * 10**9}" for n in range(20)))

    def keep_verifying() -> list:
        return [cluster.command("verify") for _ in iter(lambda: has_ended.wait(0.2), True)]

    writes, verifies = pool.submit(keep_writing), pool.submit(keep_verifying)
    try:
        time.sleep(3)
        if not CONTROL:
            split(cluster, "plant")
            must(cluster, "delete", "--db", "plant", "u", "--stop", "2024-01-01T00:00:30Z")
            must(cluster, "restore", "--db", "other", "--at", quiet_moment(), "--as", "copy")
            must(cluster, "undelete", "--db", "plant", "u")
            cluster.nodes[1].stop(signal.SIGKILL)
            time.sleep(4)
            cluster.nodes[1].start()
            time.sleep(4)
            must(cluster, "upgrade", "lower", "--to", "0.8.1")
            time.sleep(4)
            must(cluster, "upgrade", "finalize")
        time.sleep(30)
    finally:
        has_ended.set()
    writes.result()
    runs = verifies.result()
    need(len(runs) >= 5, "several runs of verify")
alarms = [said(run) for run in runs if run.returncode]
conclude(bool(alarms), f"{len(alarms)} of {len(runs)} runs of verify fail: {alarms[:3]}")
