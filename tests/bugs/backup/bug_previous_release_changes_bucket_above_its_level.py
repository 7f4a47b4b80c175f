"""The previous release's commands act on a bucket or a backup whose level they cannot read.

Kind: loss
Promise: P3
Takes: operator's slip
Shows: never yet. It guards the refusals that bug_no_way_back_after_raise.py demanded of 0.6.0.
Trigger: A cluster at this release's level is backed up and killed. The previous release verifies, repairs and backs it up, and starts a node.
    In the control none of that is run.
Expected: Each is refused, the bucket is unchanged, and the backup stays sound.
"""

import os
import subprocess
from pathlib import Path

from cluster import Cluster, previous, product, wait_for
from finding import CONTROL, conclude
from network import save
from rig import folder, kill, main_bucket, need, said, small


def run(cluster: Cluster, binary: Path, *words: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([binary, *words], cwd=cluster.folder, env=os.environ, capture_output=True, text=True, check=False)


with folder() as place, small("--grace", "0s") as cluster:
    node, bucket = cluster.nodes[0], main_bucket(cluster)
    save(cluster, node, "plant", "t v=1i 1")
    need(run(cluster, product(), "backup", place / "backup").returncode == 0, "a backup")
    kill(cluster)
    before, granted = bucket.sizes(), []
    for words in [] if CONTROL else (["catalog", "verify"], ["verify"], ["repair", "--accept-loss"], ["backup", place / "backup"]):
        done = run(cluster, previous(), *words)
        granted += [f"{words[0]}: {said(done)}"] * (done.returncode == 0 or "run a newer release" not in said(done))
    if not CONTROL:
        node.start(previous())
        wait_for("the previous release to exit or join", lambda: not node.alive() or node.ready())
        granted += ["serve"] * node.alive()
    is_unchanged = bucket.sizes() == before
    is_sound = run(cluster, product(), "verify", "--backup", place / "backup").returncode == 0
conclude(bool(granted) or not is_unchanged or not is_sound, f"not refused: {granted}; the bucket is unchanged: {is_unchanged}; the backup is sound: {is_sound}")
