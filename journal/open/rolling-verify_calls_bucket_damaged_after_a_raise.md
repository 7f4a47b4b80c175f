# `verify` calls a sound bucket damaged after a raise

- **Found by** an independent tester of the core, under load amid lowerings. 0.8.0 does not check the past's segments.
- **It shows** if the level rises from 67 between the moments at which two heirs of a split shard delete the same segment. `verify` then exits 1, and names a segment that "only the past has".
- **Cause.** After its wait for unknown scans, the second heir marks the segment without looking whether it is still there (`sweep_ancestors`). `verify` believes the marker.
