# `verify` calls a sound bucket damaged after a raise

- **Found by** an independent tester of the core, under load amid lowerings. 0.8.0 does not check the past's segments.
- **It shows** if the level rises from 67 between the moments at which two heirs of a split shard delete the same segment. `verify` then exits 1, and names a segment that "only the past has".
- **Cause.** After its wait for unknown scans, the second heir marks the segment without looking whether it is still there (`sweep_ancestors`). `verify` believes the marker.
- **Fix.** A sweep's marker no longer counts. Such a segment is missed only if [a kept manifest lists it](admitted-verify_passes_lost_segment_without_marker.md).
- **Cost.** `--quick` no longer notices the loss of a segment that a split or a crash left behind, nor any check that of one within a volume so left.
- **Test.** `tests/bugs/rolling/bug_verify_calls_bucket_damaged_after_a_raise.py`.
