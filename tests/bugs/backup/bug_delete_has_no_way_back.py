"""A mistaken delete can be undone: from the past, by a restore of it, and from a dated backup, on each kind of store.

Kind: outage
Promise: P8
Takes: plain use
Shows: always
Trigger: Rows are deleted, and the next backup is taken. In the control nothing is deleted or brought back.
Expected: `undelete`, `restore --at` and the earlier backup each have the rows. The copy outlives its source, also in a backup.
Got: The rows were gone for good, and the next backup took them out of that too.
Cause: Slots, manifests and segments were destroyed within a minute, and a backup had one index.
"""

import time
from datetime import UTC, datetime

from finding import CONTROL, conclude
from proxy import minio
from rig import call, command, count, flush, folder, must, need, new_bucket, put_rows, small, tool

EVERYTHING = ["--db", "plant", "t", "--start", "1990-01-01T00:00:00Z"]


def moment() -> str:
    time.sleep(3)
    now = datetime.now(UTC).isoformat()
    time.sleep(1.5)
    return now


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        conclude(True, f"{what} gives {got}, not {wanted}")


with minio() as gateway:
    for kind, stores in [("bundled", {}), ("two tiers", {"segment_store": new_bucket(gateway)}), ("MinIO", {"store": new_bucket(gateway)})]:
        print(kind)
        with folder() as place:
            with small("--flush-interval", "4s", nodes=2, **stores) as cluster:
                put_rows(cluster, "plant", 0, 100)
                flush(cluster)
                if CONTROL:
                    expect("a query", count(cluster, "plant"), 100)
                    continue
                first = moment()
                put_rows(cluster, "plant", 100, 50)
                expect("backup --keep", command(cluster, "backup", place / "b", "--keep", "30d").returncode, 0)
                second = moment()
                must(cluster, "delete", *EVERYTHING)
                put_rows(cluster, "plant", 200, 1)
                for node in cluster.nodes:
                    call(cluster, node, "POST", "/api/node/compact", "", 60)
                must(cluster, "backup", place / "b")
                must(cluster, "restore", "--db", "plant", "--at", first, "--as", "early")
                must(cluster, "restore", "--db", "plant", "--table", "t", "--at", second, "--as", "late")
                must(cluster, "restore", place / "b", "--db", "plant", "--at", second, "--as", "dated")
                expect("the restores", [count(cluster, db) for db in ("plant", "early", "late", "dated")], [1, 100, 150, 150])
                must(cluster, "undelete", "--db", "plant", "t")
                expect("the undelete", count(cluster, "plant"), 151)
                must(cluster, "delete", *EVERYTHING, "--now")
                must(cluster, "restore", "--db", "plant", "--at", second, "--as", "erased")
                expect("a final delete", [command(cluster, "undelete", "--db", "plant", "t").returncode, count(cluster, "erased")], [1, 0])
                must(cluster, "database", "drop", "plant", "--now")
                time.sleep(8)
                expect("verify", command(cluster, "verify").returncode, 0)
                must(cluster, "backup", place / "new")
            copy = new_bucket(gateway)
            need(tool("restore", place / "new", *copy.flags()).returncode == 0, "a restore")
            expect("the backup's past", copy.keys("past/"), [])
            with small(store=copy) as restored:
                expect("the restored cluster", [count(restored, db, seconds=30) for db in ("early", "late")], [100, 150])
                expect("its past", command(restored, "restore", "--db", "early", "--at", second, "--as", "x").returncode, 1)
conclude(False, "every way back worked on all three stores")
