# An end of a crashed owner's WAL can be lost unnoticed

Script: `tests/bugs/known/bug_last_wal_object_lost_below_streams.py`. It takes a crash below level 55, and the store's loss of an object before a
[migration](../../docs/migrating.md) has flushed its rows. Nodes that are stopped in good order have flushed everything, except perhaps writes that arrived during the stop.

## No fix exists

The bucket was written by an earlier release, and this one has nothing else to go by. Each loss leaves the same bucket as a history without one.

| Lost | The history without a loss |
|---|---|
| The last object | The owner died before that put |
| One of the last eight | Eight puts can be under way at once. The owner died with that one outstanding, and had acknowledged none from there on |
| A shard's first unflushed object, if another of that owner had flushed past it or left | That object held only other shards' rows, which were flushed, and it was trimmed. A manifest's starting slot is only a lower bound |

A run of 0.6.0 at that level confirms the first line. Between a write and 12 s later, the only objects that changed were that one and the heartbeat.

To refuse all such buckets would be to refuse every cluster that crashed.

## Tried

The other cases of a first object [are now noticed](../bugs/known-first_wal_object_lost_below_streams.md), among them the script's. Its last object is not.

Release 0.6.0's trimming and the stored formats were read for any other witness of a last object. A manifest names only where unflushed rows begin, an object names only itself, and the
catalog gets no entry for a write. A migration can tell that rows were left in a WAL, and now warns of it. Demanding consent there would tell no loss from none.

A backup is the one other witness. `repair --backup` [now takes such objects from it](../bugs/known-repair_leaves_last_wal_object_in_backup.md), until the migration.

While this release still wrote such WALs, a blank object after 5 s without a write was weighed, as on a stream. It would only have narrowed the hole, and
no released writer puts one.

## A refusal was designed, and not built

A migration could refuse such a bucket until the operator has a backup or consents. That tells no loss from none, but nobody would lose a row unasked. The design, by reading:

- It is due if a manifest lists an owner's WAL, and either that has unflushed rows or a member has not left. Rows alone are not enough, since the lost object may have been the only one.
- `repair --backup` vouches for the WALs in a landmark, with a hash of their keys, if the backup has all of them and no node ran during it. So does a restore.
- Otherwise `serve --migrate` needs `--accept-loss`. `restore --db` passes it, and so must the tests that open a killed cluster of `tests/stored`.

The time ran out before it was written. The node only warns.
