# A volume returned with puts that a loss had dropped

Script: `tests/bugs/store/bug_volume_returns_with_puts_that_a_loss_dropped.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It took its index back, and either differed from the others or gave up the only copy of a put.

**Cause.** The others' state seemed to include the entries that [it had left out](store-snapshot_keeps_puts_that_a_loss_dropped.md).

**Fix.** A volume exits if their state has noted gaps since, or if it last ran under 0.8.0 and there has been any loss.

**Cost.** None.

**Tests.** The script.
