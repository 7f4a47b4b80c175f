# Small puts fill two disks beside a roomy one

Script: `tests/bugs/disks/bug_small_puts_fill_two_disks_beside_a_roomy_one.py`. Found by an independent tester of 0.8.0.

**How it shows.** If two disks are full and the third has room, small vital puts are never refused, and fill the two to the last byte. No delete then works, for good.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/room.rs:33. The leader looks only at its own disk for the last eighth, and the lead goes to the disk that has room. The followers take each body, since no other follower can (room.rs:55), and so use up their reserve.

**Attempts.** None yet.
