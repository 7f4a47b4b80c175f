# A store on old copies of its disks was believed

Script: `tests/bugs/known/bug_old_store_disks_are_believed.py`. The documents of 0.5.0 excused it, and an independent test of those
exceptions showed it, before this round's fixes. [The family](backup-writes_vanish_after_flushed_slots_are_lost.md).

**How it showed.** The store's folders were put back from a snapshot while the nodes kept theirs. A node was ready, and answered 200 with
one of two acknowledged rows.

**Cause.** The node's folder noted only the cluster's ID.

**Fix.** A member notes its newest entry and that entry's hash in `last-entry`, at most once a second. At its next start it refuses a log of
the same cluster that lacks the entry, or has another in its place, as it would if a node with an empty folder had started first. A
restore goes back on purpose, so it leaves a random mark in the bucket. The note holds the mark that its node saw, and a new one excuses the log.
It is a new file, since older releases refuse a longer `cluster-id`. It has a checksum, and a spoiled one is ignored.

**Cost.** After `windlass store --accept-loss` has lost catalog entries, or after a restore by an earlier release, the operator must delete that
file on each node. The error says so.

**What is left.** A bucket that goes back by slots alone, with no entry that a node had noted. Every stop, start and trim is an entry, so
that takes a snapshot from under running nodes, a minute or so before they all crash. Nodes without folders have nothing to compare.

**Tests.** The script, and `a_bucket_that_went_back_behind_a_bookmark_is_refused_unless_it_was_restored` in `crates/log/tests/log/reads.rs`.
