# An old manifest from before an undelete was believed

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_old_manifest_from_before_an_undelete_is_believed.py` shows it.

**How it showed.** The rows were gone again, and `verify` found nothing.

**Cause.** A graft changes no place in a stream, and marks no segment.

**Fix.** The owner also keeps the manifest after a graft, or after rewriting a shared segment, as a version. One that equals a kept version with a
later successor is an old copy. See [the design](../noticing-losses-in-the-past.md).

**Cost.** One put each time, and one more listing at a claim. It is noticed only within the undo window, and not if 0.8.0 made the last change.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
