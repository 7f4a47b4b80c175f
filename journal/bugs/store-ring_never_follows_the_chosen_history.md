# A ring never followed the history that was chosen

Script: `tests/bugs/store/bug_ring_never_follows_the_chosen_history.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It stayed at `catching up` until another restart.

**Cause.** Its own log had some processes as retired, and greetings to those ended for good.

**Fix.** They only pause while the process is retired.

**Cost.** None.

**Tests.** The script.
