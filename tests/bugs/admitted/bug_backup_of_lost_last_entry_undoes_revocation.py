"""`backup` succeeds on a log that has lost an acknowledged revocation, and leaves out the landmark that shows it. After a restore the token reads again.

Kind: leak
Promise: T4; O8, "What is missing is an error that names the object"; a backup is checked "as by `verify --quick` before it replaces the last backup"
    (docs/operate/backup.md)
Takes: a crash just after the order, a lost end of the log, and a restore or a move
Trigger: Two tokens are revoked, the node is killed, and the store loses the log's end from the last revocation on. `verify --quick` reports that. The bucket
    is backed up, the backup verified, and restored. In the control nothing is lost.
Cause: `counts_for_nothing` in crates/backup/src/lib.rs leaves the landmarks out, and `needs` in src/backup/mod.rs checks only the copy. Nothing compares its
    last entry with the bucket's landmark, which could be read before the copy begins.
Releases: 0.8.0 undoes the revocation too, and there `verify` notices nothing.
Siblings: lost_last_entry_undoes_revocation. By reading, a stream's lost last slots that no earlier backup has are left out in the same silence.
"""

import time

from cluster import http
from finding import CONTROL, conclude
from network import query_path
from rig import command, count, folder, kill, main_bucket, must, need, put_rows, small, starts

with small("--grace", "0s") as cluster, folder() as place:
    bucket, (node,) = main_bucket(cluster), cluster.nodes
    tokens = [cluster.command("token", "create", holder, "--read", "plant").stdout.strip() for holder in ("intern", "vendor")]
    put_rows(cluster, "plant", 0, 10)
    time.sleep(7)
    must(cluster, "backup", place)
    must(cluster, "token", "revoke", "intern")
    must(cluster, "token", "revoke", "vendor")
    kill(cluster)
    if not CONTROL:
        bucket.delete(bucket.keys("catalog/log/")[-1])
        while command(cluster, "verify", "--quick").returncode == 0 and bucket.keys("cluster/landmarks/"):
            bucket.delete(bucket.keys("catalog/log/")[-1])
    verified = command(cluster, "verify", "--quick").returncode
    if command(cluster, "backup", place).returncode or command(cluster, "verify", "--backup", place).returncode:
        need(not CONTROL, "a backup")
        conclude(False, "the backup reports the loss")
    bucket.delete(*bucket.keys())
    node.wipe()
    must(cluster, "restore", place)
    need(starts(cluster) and count(cluster, "plant") == 10, "a restored cluster")
    status = http(node.url + query_path("plant", "SELECT v FROM t"), tokens[1])[0]
conclude(status == 200, f"verify exits with {verified}, and backup with 0; once that is restored, the token that was revoked before it gets {status}")
