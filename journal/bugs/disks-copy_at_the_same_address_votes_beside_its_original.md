# A copy at the same address voted beside its original

Script: `tests/bugs/disks/bug_copy_at_the_same_address_votes_beside_its_original.py`. Found by an independent tester of the bundled store.

**How it showed.** Both sides of a partition acknowledged the same conditional puts.

**Cause.** A process was known by its slot and generation, and the copy had both.

**Fix.** Each start names a run, and a replica listens to one run of each seat. The earlier one exits, and no replica confirms its lead to a client. It needs no store level. See [the design](../store-runs.md).

**Cost.** One more round trip for each new link. The bug remains in a group with a process of 0.8.0 or earlier.

**Tests.** The script, the tests of `crates/store/src/group/runs.rs`, and `NO_RUNS` in `models/restarts.pml`.
