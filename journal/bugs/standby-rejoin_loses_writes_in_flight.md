# `rejoin` lost the writes in flight

Script: `tests/bugs/standby/bug_rejoin_loses_writes_in_flight.py`. Found by an independent tester of the standby.

**How it showed.** Writes that the old site acknowledged just after its closure were neither merged nor kept.

**Cause.** The closure stops only new slots, and the feed waits for none in flight.

**Fix.** See [the design](../changing-roles.md). The survey fences every stream first, and answers 503 until they have settled.

**Tests.** The script, and `bug_rejoin_loses_write_whose_put_is_held.py`, which forces the moment.
