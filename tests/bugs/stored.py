"""What past releases left behind, from the archives in tests/stored."""

from __future__ import annotations

import contextlib
import json
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cluster import Cluster, Process, up, wait_for
from proxy import BUCKET, Gateway
from rigs import rig_of

ARCHIVES = Path(__file__).resolve().parents[1] / "stored"
backup = rig_of("backup")
# So that an archive's past has not expired, however old the archive is.
KEEP_THE_PAST = ("--undo-window", "100years")
# The owners' WALs of a killed cluster are migrated only with this or a backup.
ACCEPT_LOSS = "WINDLASS_MIGRATE_ACCEPT_LOSS"


def unpack(name: str, folder: Path) -> dict[str, Any]:
    """Returns the notes of the archive's recipe in record_stored.py."""
    with tarfile.open(ARCHIVES / f"{name}.tar.gz") as archive:
        archive.extractall(folder)
    return json.loads((folder / "notes.json").read_text())


@contextlib.contextmanager
def stored(name: str, gateway: Gateway | None = None, flush_interval: str = "1h", serve: tuple[str, ...] = ()) -> Iterator[tuple[Cluster, dict[str, Any]]]:
    """A cluster whose bucket is the archive's, and whose one node has not started on it. The archive is unpacked in its folder."""
    with up(
        "--nodes", "1", *(gateway.flags if gateway else ["--store-nodes", "1"]), "--", "--grace", "0s", "--flush-interval", flush_interval, *serve
    ) as cluster:
        bucket = backup.Bucket(gateway.direct_url, gateway.access_key, gateway.secret_key, BUCKET) if gateway else backup.main_bucket(cluster)
        (node,) = cluster.nodes
        backup.kill(cluster)
        node.wipe()
        node.entry["env"].pop("WINDLASS_CLUSTER_ID", None)
        bucket.delete(*bucket.keys())
        notes, objects = unpack(name, cluster.folder), cluster.folder / "objects"
        if name.startswith("32-") or "0.3.0" in name or any(objects.glob("wal/[0-9]*")):
            node.entry["env"][ACCEPT_LOSS] = "true"
        for path in filter(Path.is_file, objects.rglob("*")):
            bucket.put(str(path.relative_to(objects)), path.read_bytes())
        yield cluster, notes


def lose_entries_after(cluster: Cluster, last_key: str) -> None:
    bucket = backup.main_bucket(cluster)
    lost = [key for key in bucket.keys("catalog/log/") if key > last_key]
    backup.need(lost, "there are later entries")
    bucket.delete(*lost)


def starts(node: Process) -> bool:
    """Whether the node comes to be ready, and does not exit. Those of `up` migrate by themselves."""
    node.start()
    wait_for("the node to start or exit", lambda: node.ready() or not node.alive())
    return node.alive()
