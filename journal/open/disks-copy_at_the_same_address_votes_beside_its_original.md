# Copy at the same address votes beside its original

Script: `tests/bugs/disks/bug_copy_at_the_same_address_votes_beside_its_original.py`. Found by an independent tester of 0.8.0.

**How it shows.** A copy of a disk that starts under its original's address votes beside that, and both sides of a partition acknowledge the same conditional put.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/peer/gossip.rs:89. A process takes a new generation only on an empty disk or at another address, so its peers cannot tell the two apart. journal/bugs/store-replacement_on_a_snapshot.md has this under "Not fixed".

**Attempts.** None yet.
