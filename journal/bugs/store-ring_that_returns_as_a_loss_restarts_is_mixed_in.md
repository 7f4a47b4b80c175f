# A ring that returned while a loss's processes restarted was mixed in

Script: `tests/bugs/store/bug_ring_that_returns_as_a_loss_restarts_is_mixed_in.py`. Found by reading, after [its sibling](store-ring_that_returns_before_a_loss_is_announced_is_mixed_in.md) had failed in CI.

**How it showed.** A first ring accepted a loss, acknowledged a put and was killed. The second ring came back, and the key was gone from both sides, in six runs of six.

**Cause.** Until the era was announced, only the memory of the first ring's processes told of the loss.

**Fix and cost.** Those of the sibling's second fix.

**Tests.** The script.
