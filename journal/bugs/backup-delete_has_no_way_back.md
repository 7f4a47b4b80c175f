# A mistaken delete had no way back

Script: `tests/bugs/backup/bug_delete_has_no_way_back.py`. Found by a reviewer who ran the product as an operator would.

**How it showed.** One `windlass delete` erased 4 million rows, and the next `backup` took them out of the backup too.

**Cause.** Slots, manifests and segments were destroyed within minutes, and a backup had one index.

**Fix.** `backup --keep` keeps earlier indexes over the same objects, at any level. From level 90 the cluster [keeps its past](../cuts.md), which
`undelete` and `restore --at` [read](../restoring-the-past.md). That costs [space](../../docs/use/past.md#what-it-costs).

A dated backup could have been a folder of hard links, but a bucket has none. It could have renamed every object by its checksum, but then no earlier release could
restore from that place. So only the few keys that are overwritten get a second copy.

**Tests.** The script, and `crates/shard/tests/shard/restores.rs`.
