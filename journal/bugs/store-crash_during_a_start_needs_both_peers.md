# A crash during a start needed both peers

Script: `tests/bugs/store/bug_crash_during_a_start_needs_both_peers.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** With one peer down, a process that crashed again within milliseconds of using its memo waited for that peer. 0.8.0 does too.

**Cause.** The memo was removed, the claim changed the peer's ticket at random, and the next memo came several syncs later.

**Fix.** A claim changes the ticket to a hash of the old one and the claimant's run. So the run writes both into its memo before it claims, and any other claim still voids both. A memo is replaced by a rename. `models/restarts.pml` does not have this step.

**Cost.** None. The gap remains beside a peer of 0.8.0, and after a parting word has been claimed.

**Tests.** The script.
