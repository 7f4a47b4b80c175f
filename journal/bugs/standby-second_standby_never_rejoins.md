# A second standby never rejoined

Script: `tests/bugs/standby/bug_second_standby_never_rejoins.py`. Found by an independent tester of the standby.

**How it showed.** It stayed at its old cut if it had been copying one when the primary was lost.

**Cause.** Its leader went on asking by staged entries that the new primary lacks.

**Fix.** When a cut is refused, it gives up all that came after the shown one.

**Tests.** The script.
