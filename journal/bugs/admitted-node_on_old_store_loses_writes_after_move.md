# A node on the old store lost writes after a move

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_node_on_old_store_loses_writes_after_move.py` shows it.

**How it showed.** A node that woke or was started there acknowledged 20 writes that the new store never got.

**Cause.** Nothing closed the old bucket, since a move's last backup looked like any other.

**Fix.** `restore --prepare` leaves a file in the backup's place. A backup that finds that, and no heartbeat, closes the bucket before it copies: a [landmark](../landmarks.md) keeps
nodes from joining, one entry evicts the members, and seals stop the puts that are under way. The documented steps stay as they were.

**Rejected, without being built.** A flag for the last backup: the steps of 0.8.0 would have stayed unsafe, or failed.

**Cost.** A move that is given up needs `backup --reopen`. So does a cluster that was wholly down during a backup of step 1. Nodes of 0.8.0 and earlier do not heed the landmark.

**Tests.** The script, with and without `--control`. `tests/cluster/backups.rs`.
