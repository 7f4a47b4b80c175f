"""If the last backup of a move is killed, the restore after it succeeds without a word, and the new store lacks all that was saved since `--prepare`.

Kind: loss
Promise: O7, the documented move loses nothing; O25
Takes: an ordinary fault, and an operator who gives the two commands of step 3 as docs/operate/backup.md has them, one after the other
Shows: always. 0.8.0 has it too
Trigger: A move is prepared, more rows are saved, and the node stops. The last backup is killed once it has begun to write to its place. `restore` follows,
    and if that succeeds the node starts on the new store. In the control the backup ends.
Cause: crates/backup/src/restore.rs takes a backup that has not changed since `--prepare` for the case of a lost cluster, and opens the bucket. It does not
    look at `index2.partial`, which shows that a later run has reached the old bucket.
Siblings: By reading, the same after a last backup that fails, as on a full disk, and after `--reopen` if the closing backup was restored with `--prepare`.
"""

import signal
import subprocess

from cluster import product
from finding import CONTROL, conclude
from proxy import minio
from rig import base, count, folder, main_bucket, need, new_bucket, put_rows, said, small, start_on_empty_folders, stop, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, (node,) = main_bucket(cluster), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, "--prepare", *new.flags()).returncode, "step 1")
    put_rows(cluster, "plant", 10, 10)
    for number in range(8):
        base.put_noise(cluster, "plant", f"noise{number}", 5000)
    stop(cluster)
    backup = subprocess.Popen([product(), "backup", place, *old.flags()])
    if not CONTROL:
        while backup.poll() is None and not (place / "index2.partial").exists():
            pass
        backup.kill()
    need(backup.wait() == (0 if CONTROL else -signal.SIGKILL), "the last backup's end")
    restored = tool("restore", place, *new.flags())
    if restored.returncode:
        need(not CONTROL, "the restore")
        conclude(False, f"the restore was refused: {said(restored)}")
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant")
conclude(rows != 20, f"the restore says {said(restored)!r}, and the new store has {rows} of 20 rows")
