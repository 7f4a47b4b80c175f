# Cordon fills a full disk to its last byte

Script: `tests/bugs/disks/bug_cordon_fills_a_full_disk_to_its_last_byte.py`. Found by an independent tester of 0.8.0.

**How it shows.** While one zone is cordoned, a full disk in another goes on taking bodies until its reserve is gone too, and no delete or restart ever frees it.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/room.rs:53 asks `can_lead` whether the other follower has room, and that is false for one that rests. The leader asks `have_room`, which is true, so it refuses nothing, and the full follower takes every body as one that nobody else can take.

**Attempts.** None yet.
