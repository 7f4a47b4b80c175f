# `--accept-loss` overruled a ring that it did not name

Script: `tests/bugs/disks/bug_accept_loss_overrules_a_ring_that_it_does_not_name.py`. Found by an independent tester of the bundled store.

**How it showed.** The first ring went on from a copy that was older than a growth. The second started later, and deleted groups that it had on two intact disks.

**Cause.** The seating of the later era always won.

**Fix.** A seating that cannot have come from one's own is refused, with the rest of that roster: it has fewer leaving processes, moved groups or changes. For the last, a version now carries its count into the next era. Both sides stop serving until the operator has stopped one. Letting the intact majority win by itself would drop what the other side has acknowledged since.

**Cost.** The operator must choose. Until the sides meet, the first serves its old state, as `--accept-loss` says. A fork that has since made more changes, to the same groups and with the same retirements, is not seen.

**Tests.** The script, and `either_of_two_histories_can_be_kept` in `crates/store/tests/store/histories.rs`.
