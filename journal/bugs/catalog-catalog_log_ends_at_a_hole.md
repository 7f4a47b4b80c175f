# `windlass catalog log` stopped at a hole and exited 0

Script: `tests/bugs/catalog/bug_catalog_log_ends_at_a_hole.py`, which is also its test. Found by an independent test of the
catalog's log, before this round's fixes. [The family](catalog-packing_frees_entries_before_the_raise.md).

With entry 10 of 32 removed, the command printed nine entries and no warning, since it took the first missing key for the end. It
now lists the keys past the end, as a starting node does, and exits 1 with the missing entry's number after printing what comes
before it. That costs one listing.

`cluster_in` (`src/bucket.rs`) stops at a hole too, and was left so. Its callers want the cluster's ID, also of a damaged backup, or
a level of which too low a figure is safe.
