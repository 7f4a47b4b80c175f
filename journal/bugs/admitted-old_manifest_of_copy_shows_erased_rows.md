# A copy's old manifest showed erased rows

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_old_manifest_of_copy_shows_erased_rows.py` shows it.

**How it showed.** `verify` found nothing.

**Cause.** A shared segment gets no marker when the copy rewrites it.

**Fix.** The owner also keeps the manifest after a graft, or after rewriting a shared segment, as a version. One that equals a kept version with a
later successor is an old copy. See [the design](../noticing-losses-in-the-past.md).

**Cost.** One put each time, and one more listing at a claim. It is noticed only within the undo window, and not if 0.8.0 made the last change.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
