# Grafts and shared segments

Independent testers of 0.8.0 showed some twenty bugs with two causes. A graft, which is a restore or an undelete, escaped the rules that flushes and merges
follow. And backup, repair and the sweeps took a segment's folder for its only user.

## A graft runs like a merge

It has one catalog, in which it is pending. It reserves its memory, goes through `compact::merge_by`, ends with its node's membership, and a backup's pin holds back its end.

| Question | Options | Choice |
|---|---|---|
| A second run after a move | Check "pending" again before the commit: a delete can still land after the check. Refuse the end if an epoch has changed: a stream of moves would starve it | Stamp by the catalog in which it is pending |
| A lost object | A new reply to a purge: 0.8.0's coordinator would retry for ever. A new change: it could not decode that | The owner attaches existing kinds of record: the tombstone, "given up", the reason, and the deletion's notes again |

## Buckets that were closed since the delete

| Option | Why not |
|---|---|
| Add the deleted rows' figures to the present ones | Wrong under overwrites, and for areas and falls |
| Hold seals back while a delete can be undone | A table with a delete a day would never free its raw rows |
| Roll up the deleted rows beneath the manifest of the seal | Two deletes in one bucket: the second undelete drops the rows of the first |
| **Roll up the state before the delete, and all rows logged since** | Chosen. It is exact, and reads the reels only if the present has anything in those buckets |

The bound is what is closed, not what is sealed: a seal whose purge came before the graft can be committed while that runs. The cost of reading a busy day's reels was not measured.

## A segment's users

A copy needs what its graft's list, its manifests, its past and its running scans name. `past/loans.rs` has all four. For an audit, a copy that cannot be read needs
its lenders' whole folders.

Holding a backup's pin through its check was considered, for segments that are freed meanwhile. The janitor of 0.8.0 frees them under a pin too once the copy is dropped,
so the backup takes a later state instead.
