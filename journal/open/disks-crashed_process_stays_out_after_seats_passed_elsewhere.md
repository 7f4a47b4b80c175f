# Crashed process stays out after seats passed elsewhere

Script: `tests/bugs/disks/bug_crashed_process_stays_out_after_seats_passed_elsewhere.py`. Found by an independent tester of 0.8.0.

**How it shows.** A process that crashes while a peer is down does not serve again by itself if, meanwhile, a seat has passed in some other group.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/resuming.rs:52. The memo names the version of the whole store's seating, which any change anywhere raises.

**Attempts.** None yet.
