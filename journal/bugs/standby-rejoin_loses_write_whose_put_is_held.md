# `rejoin` lost a write whose put was held

Script: `tests/bugs/standby/bug_rejoin_loses_write_whose_put_is_held.py`. Found by the fixer of [the same loss by chance](standby-rejoin_loses_writes_in_flight.md).

**How it showed.** On 0.8.0, in 3 runs of 3, an acknowledged write was neither merged nor kept.

**Cause.** The same.

**Fix.** The same.

**Tests.** The script.
