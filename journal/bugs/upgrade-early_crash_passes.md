# A crash just after the start passed the roll

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_early_crash_passes.py` shows it.

**How it showed.** The canary was killed half a second after it got ready, and started again. The roll took that for one eviction, and
passed.

**Cause.** Another process was recognised only by a counter that had fallen, and the first reading is near zero.

**Fix.** A process is known by its start, which `/api/traffic` gives from 0.4.0 on. Fallen counters still count, for 0.3.0.

**Cost.** One more request to each node in each window.

**Tests.** The script, with and without `--control`. `figures_are_the_growth_of_one_process`.
