# An abandoned roll decided a later one's way back

Script: `tests/bugs/upgrade/bug_abandoned_roll_decides_later_turning_back.py`. Found by an independent test of the fixes to rolls, during this round.

**How it showed.** After an interrupted roll back, a bad verdict restarted the canary into the very release that it had rejected.

**Cause.** [The earlier binary](upgrade-second_run_forgets_earlier_binary.md) was kept for as long as a process was marked as on trial,
whatever roll had marked it.

**Fix.** The note names the version that its roll installs, and is kept only by a roll to the same. No cost.

**Tests.** The script. It holds on 0.5.0, and showed between the two fixes.
