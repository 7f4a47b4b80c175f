# Trusted process that restarts leaves old word standing

Script: `tests/bugs/disks/bug_trusted_process_that_restarts_leaves_old_word_standing.py`. Found by an independent tester of 0.8.0.

**How it shows.** After `stores trust` and a restart, the peer that was away vouches for an old copy of the disk however long it has been back, and puts are lost.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/group/resuming.rs:78. Only the run that was trusted surveys the peer that was away, and so makes it forget the old word. The next run starts by its own word or memo, through the same one peer, and knows nothing of that duty.

**Attempts.** None yet.
