# A copy of a copy lost its segments when that was dropped

Found by an independent tester under load. `tests/bugs/load/bug_copy_of_copy_loses_segments_at_drop.py` shows it.

**How it showed.** The restore got 200, and its database could not be read.

**Cause.** Between the drop and the graft, nothing listed the borrowed segments.

**Fix.** A pending graft's list counts among what its copy needs. See [the design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
