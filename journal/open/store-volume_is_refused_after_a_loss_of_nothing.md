# A volume is refused after a loss that dropped nothing

Script: `tests/bugs/store/bug_volume_is_refused_after_a_loss_of_nothing.py`. Found by an independent test of the store. It is open.

Two processes started without their volumes, with `--accept-loss`, beside a third that had everything. A volume that was then put back exited as replaced, though the runbook's conditions for taking it back were met. No object is lost.

**Cause.** `may_return` in `crates/store/src/peer/joining.rs` compares the seatings' versions, which every loss of the root group raises.
