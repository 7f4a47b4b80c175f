# Copy of a grown store ousts its original

Script: `tests/bugs/disks/bug_copy_of_a_grown_store_ousts_its_original.py`. Found by an independent tester of 0.8.0.

**How it shows.** A copy of a whole grown store, started at new addresses, reaches its original, whose processes then exit as replaced.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/peer/gossip.rs:95. `zip` replaces only as many stored addresses as --peers has, so the first ring's copies keep those of the original's second ring. Through that the copies' new generations reach the original.

**Attempts.** None yet.
