# A move went through while a node still ran

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_move_with_node_left_running.py` shows it.

**How it showed.** One node of three was missed in step 2. Every command exited with 0, and 50 of 56 acknowledged rows never reached the new store.

**Cause.** The last backup of a move was an ordinary one, and nothing asked whether the cluster had stopped.

**Fix.** A backup ends by asking whether the bucket has gone on from what it copied: a new heartbeat, slot or entry. If the catalog has members it
waits up to 10 s for that, since a survivor must first evict the steward. It then holds the empty object `cluster/ran-during-the-backup`, which is in
the index and so is committed with it.

A restore with `--prepare` notes in its marker which backup it went by. A restore that would finish such a bucket from a later backup is refused if
that backup has the object. Only a new backup lifts that, so stopping the node and repeating the restore alone does not lose the writes in between.

**Cost.** A backup takes up to a second longer, and 10 s after a crash of the last nodes. A standby that is finished from a newer backup of a running
cluster needs one more `restore --prepare`. 0.5.0 restores the new object as a harmless hint.

**Tests.** The script, with and without `--control`, and `tests/cluster/backups.rs`, in which a move goes through after a crash.

**Rejected, without being built.** Refusing for the members in the catalog also refuses a move after a crash. Asking the members' URLs at the restore
needs a route to them, and passes once the node is stopped, with its last writes in no backup. Closing the old bucket would be the whole answer, but
needs a new step, since the last backup of a move looks like any other.

**Still open.** A node that is paused or cut off from the store during the whole backup, or is started on the old store afterwards, is not noticed.
Nor is a move that leaves out `--prepare`, or whose first restore or last backup is made by 0.5.0.
