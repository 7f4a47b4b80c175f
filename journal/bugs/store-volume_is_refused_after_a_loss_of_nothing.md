# A volume was refused after a loss that dropped nothing

Script: `tests/bugs/store/bug_volume_is_refused_after_a_loss_of_nothing.py`. Found by an independent tester of the bundled store.

**How it showed.** Two processes started without their volumes, with `--accept-loss`, beside a third that had everything. A volume that was then put back exited as replaced.

**Cause.** The attempt that it was found in compared the seatings' versions, which every loss of the root group raises. Without that attempt no replaced disk came back.

**Fix.** That of [its sibling](store-second_disk_that_is_put_back_exits.md), which compares only who has the seats. The logs show whether a loss has dropped anything.

**Cost.** None.

**Tests.** The script.
