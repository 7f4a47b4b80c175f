# A flush passed over the lost segments of a volume

Found by an independent test of the operator's tools, during this round. `tests/bugs/backup/bug_flush_passes_over_lost_segments_of_volume.py` shows
it.

**How it showed.** Of 100 deleted segments, the runbook's flush put back only the 52 that the manifest lists itself.

**Cause.** It did not open volumes.

**Fix.** See [the pass over the cache](backup-runbook_gives_up_rotten_segment_that_owner_has.md).

**Cost.** The same.

**Tests.** The script, with and without `--control`.
