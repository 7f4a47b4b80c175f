# A returning peer ousted both others after their clocks were set back

Script: `tests/bugs/store/bug_returning_peer_ousts_runs_after_a_clock_step.py`. Found by an independent tester of the bundled store.

**How it showed.** While process 2 was cut off, the other two restarted with their clocks set back, were trusted, and served. When the cut healed, both exited as copies of their disks. No release had this.

**Cause.** Runs were ordered by the wall clock when no replica within reach remembered the forerunner.

**Fix.** The mark keeps the number of the disk's last run, and the next is higher. The operator's word is given only for the disk that last ran, so that is enough.

**Cost.** One more sync for each group at a start. 0.8.0 drops the number, so a clock step, a cut and a start of that release all at once still need a restart.

**Tests.** The script.
