# Deleted keys could be read after `--accept-loss` while the group with their receipt was away

Script: `tests/bugs/disks/bug_accept_loss_shows_deleted_keys_while_their_receipt_is_away.py`. Admitted by the author of [the earlier fix](disks-accept_loss_brings_back_keys_of_a_directory_that_came_back.md), and then shown by this script.

**How it showed.** A ring went on from an old disk while a third ring was down. On 0.8.1, 1 of 18 deleted keys got 200.

**Cause.** Before it served, the group's leader read the receipts of the groups that ran, and passed over the rest.

**Fix.** It waits for every group, as the manual already asks of the operator. It is not ready until then, so the flag is not taken off too early, which was the other way to see such keys.

**First attempt.** It asked each group's leader. `store/put_just_after_accept_loss_is_dropped` then failed: one broken link to a leader kept the ring's keys at 503. It now takes the furthest state of most replicas.
A receipt that matters is older than the loss, so a state that is a moment old will do.

**Cost.** In the run that accepted a loss, a process that first leads the group while another group has no majority answers 503 for its keys.

**What cannot be fixed.** If the move's target has also gone back to before the move, no receipt is left and the keys stay. But the delete was an entry of that target's log, after the move. So it is itself among
the writes whose loss the operator accepted, and a copy of receipts in the root group would only restore some of those. The manual says that deleted keys can come back.

**Test.** The script.
