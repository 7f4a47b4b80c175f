# Former holder on old disk votes by its memo

Script: `tests/bugs/disks/bug_former_holder_on_old_disk_votes_by_its_memo.py`. Found by an independent tester of 0.8.0.

**How it shows.** A process whose seat has passed comes back on an old copy of its disk, and its memo lets it form a second majority with a peer that was cut off.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/resuming.rs:4 holds that another holder of the seat "has surveyed both others, which changes their tickets". A newcomer may survey one other and the witness instead (survey.rs:83), so the ticket of process 4 stands. And the memo is neither removed nor brought up to date when the seat passes (group/mod.rs:126, replicas.rs:123), so it still has the seating of the old disk.

**Attempts.** None yet.
