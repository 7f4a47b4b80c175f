# A cordon filled a full disk to its last byte

Script: `tests/bugs/disks/bug_cordon_fills_a_full_disk_to_its_last_byte.py`. Found by an independent tester of the bundled store.

**How it showed.** While one zone rested, a full disk in another took bodies until its reserve was gone, and no delete freed it.

**Cause.** One flag said that a process was stopping, resting, slow or hung, and all four were taken to mean that it could hold no data. The full follower therefore took every body, while the leader refused none.

**Fix.** Leader and follower ask the same question, `takes_bodies`. A process with a hung disk now says that it has not caught up, which tells it from one that rests with no new field.

**Cost.** `stores status` shows a hung process as `catching up`. The full follower needs this release.

**Tests.** The script, and `a_full_replica_takes_no_bodies_beside_one_that_rests`.
