# Late delete of standby destroys the new primary

Found by an independent tester of 0.9.0.

**How it showed.** One delete that a standby sent to its store lands after that site has become the primary, and takes its catalog, manifests and acknowledged slots.

**Cause, as the tester read it.** `Mirror::clear` (crates/standby/src/mirror/seed.rs) deletes catalog/log/*, wal/*, shard/*/manifest and past/*, and `Mirror::delete` (sweep.rs) the manifests and past/catalog/* of the site's earlier term. Following and `take_over` then put the very same keys again. A delete has no condition, and `Bucket::retry` sends it again while the first is in doubt, so the first can land at any later time.

**Fix.** A rejoin copies the primary's catalog over its own, puts seals by compare-and-set over the slots of generations that the primary has yet to open, and leaves manifests alone. So does the sweep.
Entries beyond the primary's last cannot be overwritten yet, and must be absent once the site takes over. So taking over fills their places with empty entries, and passes over the IDs and generations of the history that was left.
Only a pack of entries that the primary lacks is still deleted, since readers prefer it to the entries. Its stretch then keeps its own keys for good, so a late delete takes nothing.
A delete with a condition was the first idea. It does not help where the same bytes return, and not every store honours it.

**Cost.** A switch back puts one small object for each entry by which the old site's log was still the longer. A few seals and manifests of the old history stay.
The keys of a reel or its table of contents can still be used again, so a late delete of one can end a feed's cursor or leave a gap in the undo history, which `verify` names.
A segment that only the old history had given up has the same key at both sites. The standby fetches it again, unless the delete lands after the switch back.

**Test.** `tests/bugs/blobs/bug_late_delete_of_standby_destroys_the_new_primary.py`.
