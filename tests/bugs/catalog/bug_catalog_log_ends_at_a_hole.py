"""`windlass catalog log` stops at a missing entry and exits 0, so a part of the history passes for all of it.

Kind: wrong
Promise: O8, O14, C5
Takes: rare faults
Shows: always
Trigger: The log has about 30 entries, and a late one drops a table. Entry 10 is removed. The control removes nothing.
Expected: The command names the missing entry and exits non-zero, or prints the later entries too.
Got: It prints entries 1 to 9, with no drop and no warning, and exits 0.
Cause: src/catalog.rs:80 takes the first missing key for the log's end, and does not go through `replay_whole` (crates/log/src/stored.rs:103).
Siblings: A missing object under `catalog/history/` likely does the same. src/bucket.rs:87 (`cluster_in`) reports the level before a hole as the committed one.
"""

import re

from cluster import up
from finding import CONTROL, conclude
from network import call
from rig import LOG, bucket_of, entry_key, grow, need, put

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    node, bucket = cluster.nodes[0], bucket_of(cluster)
    put(cluster, node, "plant", "meter v=1 1")
    grow(cluster, node, 25)
    need(call(cluster, node, "DELETE", "/api/v3/configure/table?db=plant&table=meter")[0] == 200, "the drop")
    node.stop()
    newest = int(bucket.keys(LOG)[-1].removeprefix(LOG))
    if not CONTROL:
        bucket.delete(entry_key(10))
    done = cluster.command("catalog", "log")
    printed = [int(number) for number in re.findall(r"^entry (\d+) ", done.stdout, re.M)]
    last, is_named = max(printed, default=0), re.search(r"(?<!\d)0*10(?!\d)", done.stderr)
    need(not CONTROL or done.returncode == 0, "a sound log is printed")
    conclude(
        not is_named if done.returncode else last < newest, f"status {done.returncode}, entries 1 to {last} of {newest}; on stderr: {done.stderr.strip()!r}"
    )
