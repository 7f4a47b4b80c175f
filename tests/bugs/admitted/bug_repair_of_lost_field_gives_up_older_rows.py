"""To give up a lost entry that added a field or a tag, `repair` destroys the older rows of that table. Beside a damaged manifest it destroys every table's.

Kind: loss
Promise: O9, "Damage costs only what it holds"; O12, with `--accept-loss` a repair "keeps intact parts"
Takes: a crash and a lost end of the log
Shows: always
Trigger: Two tables get 100 rows each. One then gets a new field and a new tag, and all is flushed into one segment. The node is killed, and the entries since
    before that are lost. In a second run the manifest is damaged too. Then `repair --accept-loss`. The control flushes the older rows first.
Cause: crates/shard/src/audit/lost_end.rs kept only the tables that name no lost ID, and deleted a segment whole if no manifest listed it.
Siblings: repair_of_lost_entries_gives_up_older_rows
"""

from finding import CONTROL, conclude
from network import save
from rig import START, ask, command, count, flush, kill, let_the_wal_go, main_bucket, need, put_rows, small, starts

wrong = []
for is_damaged in (False, True):
    with small("--grace", "0s") as cluster:
        bucket, (node,) = main_bucket(cluster), cluster.nodes
        for table in "tu":
            put_rows(cluster, "plant", 0, 100, table)
        if CONTROL:
            flush(cluster)
        kept = bucket.keys("catalog/log/")[-1]
        save(cluster, node, "plant", f"t secret=666i {START}\nt secret=666i 1\nt,site=x v=666i 2")
        flush(cluster)
        let_the_wal_go(cluster)
        kill(cluster)
        node.wipe()
        bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept])
        if is_damaged:
            bucket.flip(bucket.manifests()[0])
        command(cluster, "repair", "--accept-loss")
        need(starts(cluster), "a start after the repair")
        # These get the lost IDs.
        save(cluster, node, "plant", "t mine=1i 3\nt,zone=a mine=1i 4")
        found = ask(cluster, "plant", "SELECT count(*) AS n, sum(v) AS v, sum(mine) AS mine, count(zone) AS zones FROM t"), count(cluster, "plant", "u")
        if found != ([{"n": 102, "v": 4950, "mine": 2, "zones": 1}], 100):
            wrong.append(f"the tables give {found}")
conclude(bool(wrong), "; ".join(wrong) or "the older rows are whole, and no lost value shows")
