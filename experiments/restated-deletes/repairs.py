"""Has 0.8.1 repair a bucket after `delete --has-tag` and a lowering, for each way to restate that delete. See README.md."""

import os
import subprocess
import sys
import time

from cluster import previous, previous_version, product, up
from network import save
from rigs import rig_of

rig = rig_of("admitted")
OLD, NEW = previous(), product()
FLAGS = (
    "--nodes",
    "1",
    "--store-nodes",
    "1",
    "--",
    "--grace=0s",
    "--flush-interval=2s",
    "--undo-window=0s",
    "--memory=4GiB",
)


def outcome(rows: int, case: str) -> str:
    """Every other row has the tag. A newer backup is followed by a merge with 50 more rows, which are lost in any case."""
    with rig.folder() as place, up(*FLAGS, binary=OLD) as cluster:
        bucket = rig.main_bucket(cluster)

        def store(lines: list[str]) -> None:
            for first in range(0, len(lines), 20_000):
                save(
                    cluster,
                    cluster.nodes[0],
                    "plant",
                    "\n".join(lines[first : first + 20_000]),
                )
            rig.flush(cluster)
            rig.let_the_wal_go(cluster)

        store(
            [
                f"t,id=d{n}{f',msg=m{n}' * (n % 2)} kw=1i {rig.START + n * rig.SECOND}"
                for n in range(rows)
            ]
        )
        if case == "older backup":
            rig.must(cluster, "backup", place)
        cluster.binary = NEW
        cluster.nodes[0].restart(NEW)
        rig.must(cluster, "upgrade", "finalize")
        rig.must(cluster, "delete", "--db", "plant", "t", "--has-tag", "msg")
        rig.await_retirement(cluster)
        rig.must(cluster, "upgrade", "lower", "--to", previous_version())
        cluster.binary = OLD
        cluster.nodes[0].restart(OLD)
        if case == "newer backup":
            rig.must(cluster, "backup", place)
            store([f"t,id=e{n} kw=1i {rig.START}" for n in range(50)])
            rig.compact(cluster)
        right, lost = (
            rig.count(cluster, "plant") - 50 * (case == "newer backup"),
            rig.listed(cluster, "plant"),
        )
        rig.stop(cluster)
        bucket.delete(*lost)
        began = time.monotonic()
        done = subprocess.run(
            [OLD, "repair", "--backup", place, "--accept-loss"],
            cwd=cluster.folder,
            check=False,
            capture_output=True,
            text=True,
            timeout=300,
        )
        took = time.monotonic() - began
        if done.returncode:
            return f"the repair fails: {rig.said(done).strip().splitlines()[-1]}"
        rig.start_on_empty_folders(cluster)
        return f"{rig.count(cluster, 'plant')} rows of {right}, after {took:.1f} s"


os.environ["RESTATE"] = way = sys.argv[1]
for backup in sys.argv[2:]:
    print(
        f"RESULT {way}, {backup}: {outcome(int(way) if way.isdigit() else 100, backup)}"
    )
