# A repair hid a segment that was lost with its manifest

Found by the project's own list of limits, before this round's fixes. `tests/bugs/known/bug_repair_hides_a_lost_segment.py` shows it.

**How it showed.** `repair` said "nothing lost", and queries answered without those rows.

**Cause.** That a segment may be missing was not among the doubts.

**Fix.** Every rebuilt manifest is in doubt. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
