"""Under a rollup, a lost reel from after a delete makes its undelete bring back nothing, though the past has every deleted row. No repair helps.

Kind: loss
Promise: PA8, "`undelete` takes back the table's last delete", within the `undo_until` that the delete gave
Takes: one lost object, and raw rows that expire within the undo window
Shows: 3 runs of 3. 0.8.0 holds
Trigger: A delete takes old and new rows, and cuts an old bucket. The store loses a later reel, which has only another table's row. The delete is taken back
    once that bucket has been closed. In the control nothing is lost.
Cause: crates/shard/src/past/graft/figures.rs:48 reads all of the database's reels since the delete for that one bucket. When that fails, `Undelete::edits`
    also throws away the raw rows that it has written, and the graft is given up. No backup has a reel, and `verify` and `repair` call the bucket sound.
Siblings: by the code, a slot of that database that `repair` has "rebuilt, with nothing lost", at any time since the delete.
"""

import time

from finding import CONTROL, conclude
from network import save
from rig import SECOND, command, count, flush, let_the_wal_go, main_bucket, must, need, said, sites, small


def write_a_reel(lines: str) -> set[str]:
    before = set(bucket.keys("past/1/rows/"))
    save(cluster, cluster.nodes[0], "plant", lines)
    flush(cluster)
    let_the_wal_go(cluster)
    return set(bucket.keys("past/1/rows/")) - before


with small("--grace", "0s", "--flush-interval", "4s") as cluster:
    bucket = main_bucket(cluster)
    must(cluster, "database", "create", "plant", "--retention", "30s")
    must(cluster, "rollup", "create", "--db", "plant", "second", "--every", "1s")
    first = int(time.time()) - 22
    # Those that are five minutes later do not expire.
    write_a_reel("\n".join(f"turbine kw={n}i {first * SECOND + n * SECOND // 10}" for n in [*range(40), *range(3000, 3040)]))
    must(cluster, "delete", "--db", "plant", "turbine", "--start", sites.rfc3339(first + 1.5))
    write_a_reel("other v=1i")
    later = write_a_reel("other v=2i")
    need(later, "a reel")
    if not CONTROL:
        bucket.delete(*later)
    # A bucket is closed a minute after its rows expire.
    time.sleep(max(0, first + 105 - time.time()))
    command(cluster, "repair", "--accept-loss")
    answer = said(command(cluster, "undelete", "--db", "plant", "turbine"))
    rows = count(cluster, "plant", "turbine")
conclude(rows != 40, f"{rows} of 40 unexpired rows are back, and the undelete says: {answer}")
