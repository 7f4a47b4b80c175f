# Late delete of standby destroys the new primary

Found by an independent tester of 0.9.0.

**How it showed.** One delete that a standby sent to its store lands after that site has become the primary, and takes its catalog, manifests and acknowledged slots.

**Cause, as the tester read it.** `Mirror::clear` (crates/standby/src/mirror/seed.rs) deletes catalog/log/*, wal/*, shard/*/manifest and past/*, and `Mirror::delete` (sweep.rs) the manifests and past/catalog/* of the site's earlier term. Following and `take_over` then put the very same keys again. A delete has no condition, and `Bucket::retry` sends it again while the first is in doubt, so the first can land at any later time.

**Attempts.** None yet.

**Test.** `tests/bugs/blobs/bug_late_delete_of_standby_destroys_the_new_primary.py`.
