# Accept loss overrules a ring that it does not name

Script: `tests/bugs/disks/bug_accept_loss_overrules_a_ring_that_it_does_not_name.py`. Found by an independent tester of 0.8.0.

**How it shows.** A ring that accepts a loss, and whose --peers and disk are from before a growth, overrules the two intact disks that each of its groups has passed to.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/peer/health.rs:234. `waits_for_seats` waits only for the rings that it knows of. The era that then begins outranks the true seating (roster.rs:107) and the true logs, and the second ring gives way without a word, though its holders are most of each group.

**Attempts.** None yet.
