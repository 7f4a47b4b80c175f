"""`repair --accept-loss --dir FORK` still repairs the fork's source, and gives up its rows, if that folder is mistyped or cannot be read.

Kind: loss
Promise: FK2, O12: only the rows of the cluster that is named are given up. CHANGELOG.md: a command is refused if `--dir` names one local cluster, and
    `--store` or its variable another
Takes: one fault (a segment is lost), and a slip of the operator
Shows: always
Trigger: As in repair_of_fork_goes_to_the_store_in_the_environment, the variables by which the fork was made are still set. But `--dir` lacks a letter.
    A relative path from another folder does the same. The control spells it rightly, and is refused.
Expected: It is refused, since `--dir` names no cluster. The source can then be mended from its backup.
Got: It gives up the source's segment without a word about `--dir`, and a repair from the backup no longer brings the rows back.
Cause: `WhichBucket::store` in src/bucket.rs compares the two only if `local_store(&self.dir).ok()` gives one, and otherwise passes over a `--dir` that was given.
Fix: Fail if `--dir` is given and its cluster.json cannot be read.
Siblings: `named_cluster` there has the same `.ok()`, so `restore --db --dir TYPO` goes to the cluster of the current folder or the default URL. Two buckets
    of one store count as one cluster, since only the endpoints are compared.
"""

import os
import subprocess

from cluster import product
from finding import CONTROL, conclude
from forks_rig import base, command, count, flush, folder, fork, let_the_wal_go, main_bucket, must, put_rows, said, small, stop

with small("--grace", "0s") as source, folder() as place:
    bucket = main_bucket(source)
    put_rows(source, "plant", 0, 100)
    flush(source)
    let_the_wal_go(source)
    must(source, "backup", place / "nightly")
    stop(source)
    with fork(bucket.flags()) as trial:
        bucket.delete(*bucket.segments())
        stop(trial)
        variables = {"WINDLASS_STORE": bucket.url, "WINDLASS_STORE_ACCESS_KEY": bucket.access_key, "WINDLASS_STORE_SECRET_KEY": bucket.secret_key}
        argv = [product(), "repair", "--accept-loss", "--dir", trial.folder / (".windlass" if CONTROL else ".windlas")]
        print(said(subprocess.run(argv, env=os.environ | variables, cwd=place, capture_output=True, text=True, timeout=120)))
    command(source, "repair", "--backup", place / "nightly")
    base.start_on_empty_folders(source)
    rows = count(source, "plant")
conclude(rows != 100, f"after a repair from its backup, the source has {rows} of 100 rows")
