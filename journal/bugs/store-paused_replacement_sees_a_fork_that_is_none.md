# A paused replacement saw a fork that was none

Script: `tests/bugs/store/bug_paused_replacement_sees_a_fork_that_is_none.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It woke after the store had moved to a new ring, and called that another history.

**Cause.** An empty replica took an old era for [a loss that was not announced yet](store-ring_that_returns_before_a_loss_is_announced_is_mixed_in.md), and that lasted for its run.

**Fix.** An empty replica no longer does, and the doubt ends once the process has caught up beside a sound root group.

**Cost.** None.

**Tests.** The script.
