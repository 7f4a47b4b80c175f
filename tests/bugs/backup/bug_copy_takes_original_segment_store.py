"""`repair` pairs a restored copy that has lost its pairing with the original's segment store, and a drop in the copy then destroys the original's rows.

Kind: loss
Promise: S14, S16, O12
Takes: rare faults
Shows: always
Trigger: A two-tier cluster is restored into two new buckets. The copy loses `cluster/segment-store`. `repair` runs on it with the original's
    --segment-store, as a shell with the original's variables would. A node starts on the copy and drops a database. The control loses nothing.
Expected: "A restored copy is refused the original's segment store."
Got: "rebuilt, with nothing lost", without --accept-loss. The copy serves, and its drop deletes both of the running original's segments, of which
    one is newer than the backup. The original's query then fails. It takes about a minute.
Cause: crates/blob/src/tiers/pairing.rs:314 takes any mark with the same cluster ID, which a restored copy shares with its original.
Siblings: The other way round, by the code: an original that is repaired with the copy's segment store.
Note: tests/cluster/tiers.rs:213 needs a plain `repair` to rebuild the lost pairing of an original, so it cannot always be refused. The copy needs a second sign
    that it is one.
"""

import subprocess

from cluster import http, product
from finding import CONTROL, conclude
from proxy import minio
from rigs import rig_of

backup, known = rig_of("backup"), rig_of("known")

with minio() as gateway, backup.folder() as place, backup.folder() as home:
    far, copy, copy_far = (backup.new_bucket(gateway) for _ in range(3))
    with backup.small("--grace", "0s", segment_store=far) as cluster:
        near = backup.main_bucket(cluster)
        backup.put_rows(cluster, "plant", 0, 100)
        backup.flush(cluster)
        backup.need(not backup.tool("backup", place, *near.flags(), *far.flags("segment-store")).returncode, "a backup")
        backup.need(not backup.tool("restore", place, *copy.flags(), *copy_far.flags("segment-store")).returncode, "a restore")
        if not CONTROL:
            copy.delete("cluster/segment-store")
        status = backup.tool("repair", *copy.flags(), *far.flags("segment-store")).returncode
        backup.put_rows(cluster, "plant", 100, 100)
        backup.flush(cluster)
        backup.let_the_wal_go(cluster)
        url, token = "http://127.0.0.1:13000", cluster.token
        flags = ["--listen", "127.0.0.1:13000", "--peer-listen", "127.0.0.1:13400", "--name", "copy", "--dir", home, "--grace", "0s"]
        env = {"WINDLASS_TOKEN": token, "WINDLASS_PEER_SECRET": "the secret of the copy alone"}
        second = subprocess.Popen([product(), "serve", *flags, *copy.flags(), *far.flags("segment-store")], env=env)
        cluster.children.append(second)
        known.until(lambda: http(f"{url}/ready")[0] == 200 or second.poll() is not None, 30)
        serves, before = second.poll() is None, far.segments()
        if serves:
            backup.need(not backup.tool("database", "drop", "plant", "--now", "--url", url, "--token", token).returncode, "a drop in the copy")
            known.until(lambda: not set(before) & set(far.segments()), 75)
        left = len(set(before) & set(far.segments()))
        backup.start_on_empty_folders(cluster)
        rows = backup.count(cluster, "plant")

conclude(
    rows != 200,
    f"the repair exits with {status}; the copy serves: {serves}; {left} of the original's {len(before)} segments are left, and it shows {rows} of 200 rows",
)
