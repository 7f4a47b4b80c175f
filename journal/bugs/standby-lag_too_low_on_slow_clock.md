# The lag was too low on a slow clock

Script: `tests/bugs/standby/bug_lag_too_low_on_slow_clock.py`. Found by an independent tester of the standby.

**How it showed.** A node that restarted with the primary out of reach counted it from zero.

**Cause.** Without a timed cut, it went by its wall clock.

**Fix.** The lag is unknown until a cut has been timed, also on a clock that is right. `as_of` is still given.

**Tests.** The script.
