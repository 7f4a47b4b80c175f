# A standby never regained a lost entry

Script: `tests/bugs/standby/bug_standby_never_regains_lost_entry.py`. Found by an independent tester of the standby.

**How it showed.** After a switch its nodes exited, and no site took writes.

**Cause.** The sweep did not look under `catalog/`.

**Fix.** See [the design](../changing-roles.md). Lost entries come from memory or from the primary, and are stored only if they lead to the cut's hash.

**Tests.** The script, and `some_site_takes_writes_whichever_object_the_standby_loses_just_before_a_switch` in `crates/node/tests/membership/sites.rs`.
