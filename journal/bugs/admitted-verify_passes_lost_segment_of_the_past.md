# `verify` passed a lost segment of the past

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_verify_passes_lost_segment_of_the_past.py` shows it.

**How it showed.** So no repair put it back, and the undelete was lost.

**Cause.** The check went only by the present manifests.

**Fix.** It follows the markers too. A repair takes the segment from a backup, or forgets it with `--accept-loss`. See [the
design](../noticing-losses-in-the-past.md).

**Cost.** `verify` reads the past's segments. Reels and kept manifests are still not checked.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
