# Accept loss brings back keys of an emptied directory

Script: `tests/bugs/disks/bug_accept_loss_brings_back_keys_of_an_emptied_directory.py`. Found by an independent tester of 0.8.0.

**How it shows.** Keys that were deleted on intact disks come back after --accept-loss on another ring, if their directory has left the map meanwhile.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/state/gate.rs:132 drops the receipts with the directory. balance/compare.rs:105 then places the directory anew for the old copies, though the map is known to be true, and they are from before the loss.

**Attempts.** None yet.
