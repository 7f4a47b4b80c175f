# A sweep marks an expired segment, which then passes for lost

Script: `tests/bugs/recovery/bug_sweep_marks_expired_segment_as_lost.py`. Found by an independent tester of the operator's tools.

A node restarted, and a replaced segment expired while its sweep was listing. `verify` then named that segment as missing and exited with 1. 0.8.0 calls the bucket sound.

Cause: The sweep lists segments before markers, and marks anew what the janitor has deleted in between (crates/shard/src/sweep.rs, `list`).
`verify` takes a marker without a segment for a loss (crates/shard/src/audit/kept.rs).
