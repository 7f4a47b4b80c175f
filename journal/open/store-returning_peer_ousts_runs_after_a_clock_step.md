# A returning peer ousts both others after their clocks were set back

Script: `tests/bugs/store/bug_returning_peer_ousts_runs_after_a_clock_step.py`. Found by an independent test of the store. It is open.

While process 2 was cut off, the other two restarted with their clocks set back by five minutes, were trusted, and served. When the cut healed, both exited as copies of their disks. 0.8.0 goes on.

**Cause.** `begin_to_claim` in `crates/store/src/group/runs.rs` orders runs by the wall clock when no replica within reach remembers the forerunner.
