"""After a roll from 0.8.0, a restore shows rows that `retain --now` erased there, if another table was then given a period such as `999y`.

Kind: leak
Promise: PA11, "The rows are hidden there at once, and a restore to an earlier time succeeds without them" (docs/use/past.md). 0.8.0 keeps it
Takes: a rare combination, with no fault
Shows: always
Trigger: On 0.8.0, `meter` gets a day with `--now` and then `forever`, and a table is created with a period of 999 years. The node is upgraded, and the
    restore is to a time before all that. In the control the period is 99 years.
Cause: 0.8.0 notes only its last final shortening, and `shortenings` (crates/shard/src/past/scrub/unrecorded.rs) finds the earlier ones through each
    record's `follows`. `FinalExpiry::between` (crates/catalog/src/past/expiry.rs) makes no record if the bound has not moved, which ends that chain.
Siblings: by reading, the same period on this build, before the coordinator has recorded the shortenings of 0.8.0.
"""

from finding import CONTROL, conclude
from network import column, read
from stored import KEEP_THE_PAST, backup, starts, stored

with stored(f"0.8.0-period-{'99y' if CONTROL else '999y'}", serve=KEEP_THE_PAST) as (cluster, notes):
    (node,) = cluster.nodes
    backup.need(starts(node), "the start")
    backup.must(cluster, "restore", "--db", "plant", "--at", notes["moment"], "--as", "copy")
    source, copy = (column(read(cluster, node, db, "SELECT v FROM meter ORDER BY v"), "v") for db in ("plant", "copy"))
    backup.need(source == [2] and 2 in copy, "the young row is there, and the old one erased")
conclude(1 in copy, f"the table has the values {source}, and the copy {copy}")
