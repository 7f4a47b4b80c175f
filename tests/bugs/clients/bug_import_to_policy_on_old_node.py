"""Through a node of an earlier release, `windlass write --db plant/year` saves a file for `influx -import` to `plant`, with exit 0.

Kind: loss
Promise: C14, B7
Takes: plain use, in an upgrade
Shows: always with a node of 0.3.0; the command of 0.5.0 holds
Trigger: the file names a database and no policy, `--db` names a policy's database that exists, and the node runs 0.6.0. In the control the
    file names no database.
Expected: the point is in `plant/year`.
Got: it is in `plant`.
Cause: src/client/write/send.rs, `aim_at_default` asks for the default policy even when `--db` names one, and 0.3.0 answers `autogen`.
"""

import subprocess

from cluster import previous, product, up
from finding import CONTROL, conclude
from rig import rows_of

HEADING = "" if CONTROL else "# DML\n# CONTEXT-DATABASE: plant\n"

with up("--nodes", "1", "--store-nodes", "1", binary=previous()) as cluster:
    assert [cluster.write(db, "other v=0 1") for db in ("plant", "plant/year")] == [204, 204]
    (cluster.folder / "import.txt").write_text(f"{HEADING}t v=1 1740823200000000000\n")
    done = subprocess.run([product(), "write", "--db", "plant/year", "import.txt"], cwd=cluster.folder, timeout=120)
    counts = {db: len(rows_of(cluster, db)) for db in ("plant", "plant/year")}
conclude(counts != {"plant": 0, "plant/year": 1}, f"exit {done.returncode}, rows: {counts}")
