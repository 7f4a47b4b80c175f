# Backing up a bucket that is in use

## The problem

A plain copy is not a backup. A manifest names segments that compaction deletes a moment later, the WAL above its watermark
goes after the next flush, and the catalog must be at least as new as both. At 300 puts a second no two listings agree.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Copy in a safe order: manifests, data, catalog | An object can be created, named by the copied manifest and deleted between two listings, unnoticed |
| Repeat until no manifest changed during a pass | Sound, but stops converging as shards multiply |
| Have the backup parse manifests, and shards hold their deletes | Works on S3 too, but puts a second reader on every format and a new state in every shard |
| Have the store freeze one instant of all keys | Chosen |

One instant of the bucket is what the database would find if all its nodes crashed together, and it already survives that. So
the backup knows no format, and cannot fall behind one.

Groups have no common clock. Each leader notes its state (a constant-time clone) and holds writes; when all have, each gives
its position by a linearizable read and resumes. If no position moved, the noted states were current together. The pause only
makes that likely, so a time-out or an election in the middle costs a retry and never a wrong backup. While any process has a
snapshot open, none forgets deleted chunks.

The snapshot is served as a folder, `.snapshot/NAME/`. A bucket name such as `windlass.NAME` was the first idea, but pointed
at S3 by mistake it would have sent requests to a stranger's bucket.

What is given up: on S3 the nodes must be stopped, and backups are not incremental.
