"""After the upgrade, a table's recent raw rows cannot be restored, if under 0.8.0 a delete cut an old bucket of its rollup and `retain --now` followed.

Kind: outage
Promise: after `--now` "a restore to an earlier time succeeds without them" (docs/use/past.md). That page's table of refusals lacks this one
Takes: plain use, within one undo window before the upgrade
Shows: always. Release 0.8.0 restores the raw rows, and silently lacks the bucket
Trigger: Under 0.8.0 an old hour is rolled up, its first minute is erased with `--now`, and the raw rows get a day with `--now`. The node is then upgraded,
    and the database is restored to before all that. In the control 0.8.1 has done all that.
Expected: the row that has not expired, and either the bucket, which the source still has unchanged, or an answer that names the rollup.
Cause: Release 0.8.0 scrubs without making extracts, and `add_cut_buckets` (crates/shard/src/past/restore/figures.rs) gives up the whole restore for one
    bucket without one. It no longer looks at the source's present, even if nothing has been written since.
Siblings: an undelete gets 409 and lacks those figures. By reading, a coordinator of 0.8.0 does the same during a roll.
"""

from finding import CONTROL, conclude
from network import call, read
from stored import KEEP_THE_PAST, starts, stored

with stored(f"{'0.8.1' if CONTROL else '0.8.0'}-scrubbed-bucket", flush_interval="2s", serve=KEEP_THE_PAST) as (cluster, notes):
    (node,) = cluster.nodes
    assert starts(node)

    def count(table: str, where: str) -> int:
        return read(cluster, node, "copy", f"SELECT count(*) AS n FROM {table} WHERE {where}")[0]["n"]

    status, text = call(cluster, node, "POST", "/api/v3/restore", {"db": "plant", "at": notes["moment"], "as": "copy"}, 70)
    is_whole = status == 200 and count("meter", "true") == 1 and (count("hourly.meter", "true") == 5 or "hourly" in text)
    conclude(not is_whole, f"the restore got {status} {text}")
