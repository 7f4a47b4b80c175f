# A node that woke behind a damaged entry never served again

Script: `tests/bugs/catalog/bug_woken_node_stuck_at_damaged_old_entry.py`, which is also its test. Found by an independent test of the
catalog's log, before this round's fixes.

A paused node was evicted, the log grew by 560 entries, and a bit flipped in the first that the node lacked. It woke, and asked the members
for that entry for ever, though they keep only the last 512. It stayed ready and answered 503. Since
[a lost entry is no longer taken for the end](catalog-paused_node_forks_log_at_lost_entry.md), a missing one would have done the same.

A member that cannot read on now looks at the checkpoint's root, once a second. If that is newer and shows its departure, it ends its
incarnation as the entry itself would have made it, and joins afresh from the checkpoint. If the root's level is above its own, it exits. Only
a node that is stuck pays for those reads.
