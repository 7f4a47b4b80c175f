# `rejoin` to a restored primary never ended

Script: `tests/bugs/standby/bug_rejoin_to_restored_primary_never_ends.py`. Found by an independent tester of the standby.

**How it showed.** The standby asked for it, and then went on showing the old history.

**Cause.** A fork was found only by a promotion.

**Fix.** See [the design](../changing-roles.md). It is found by the last entry's hash. The standby may alone have rows, so it takes `--accept-loss`.

**Tests.** The script.
