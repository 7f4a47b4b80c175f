# An end of a crashed owner's WAL could be lost unnoticed

Found by a model's reading. The migration showed four of five rows, with no error. Script: `tests/bugs/known/bug_last_wal_object_lost_below_streams.py`. It takes a crash below level 55, and the store's loss of an object before a
[migration](../../docs/operate/migrating.md) has flushed its rows. Nodes that are stopped in good order have flushed everything, except perhaps writes that arrived during the stop.

## The bucket alone cannot tell

The bucket was written by an earlier release, and this one has nothing else to go by. Each loss leaves the same bucket as a history without one.

| Lost | The history without a loss |
|---|---|
| The last object | The owner died before that put |
| One of the last eight | Eight puts can be under way at once. The owner died with that one outstanding, and had acknowledged none from there on |
| A shard's first unflushed object, if another of that owner had flushed past it or left | That object held only other shards' rows, which were flushed, and it was trimmed. A manifest's starting slot is only a lower bound |

A run of 0.6.0 at that level confirms the first line. Between a write and 12 s later, the only objects that changed were that one and the heartbeat.

## Tried

The other cases of a first object [are now noticed](known-first_wal_object_lost_below_streams.md), among them the script's. Its last object is not.

Release 0.6.0's trimming and the stored formats were read for any other witness of a last object. A manifest names only where unflushed rows begin, an object names only itself, and the
catalog gets no entry for a write. 0.8.1 only warned that rows were left in a WAL.

A backup is the one other witness. `repair --backup` [now takes such objects from it](known-repair_leaves_last_wal_object_in_backup.md), until the migration.

While this release still wrote such WALs, a blank object after 5 s without a write was weighed, as on a stream. It would only have narrowed the hole, and
no released writer puts one.

## The fix: a backup, or consent

The migration refuses such a bucket, so that nobody loses a row unasked. It costs a crashed old cluster one more command, and every migration one reading of the manifests.

- It is due if a listed WAL has unflushed objects, or if a member has not left and a shard is on no stream. Objects alone are not enough, since the lost one may have been the only one.
- `repair --backup` vouches in a landmark if the bucket and the backup have the same objects and the same heartbeat. So does a restore. The landmark has the log's last entry and the
  number of objects, so a later start of the old release voids it, and so does a later loss.
- Otherwise it takes `--accept-loss`. `restore --db` reads the backup's own WALs, and passes it. `up` does not.

The first design asked the backup whether a node had run during it. But an old release's backup says nothing of that, and the manual has one taken just before the stop. Hence the heartbeat.

The script demanded that the control start unasked, which no refusal can meet, since its bucket looks the same. It now follows a refusal's advice, and demands all five rows in every case.

## What is left

A loss before that backup was taken. An old release's backup that ended within a heartbeat of the crash passes for one of the stopped cluster.
