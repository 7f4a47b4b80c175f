# A standby never regained a lost manifest

Script: `tests/bugs/standby/bug_standby_never_regains_lost_manifest.py`. Found by an independent tester of the standby.

**How it showed.** A switch left both sites standbys.

**Cause.** The sweep failed on reading it, and the primary sends no manifest that the standby claims to have.

**Fix.** See [the design](../changing-roles.md). The next cut is asked for without a base, so it brings them all.

**Tests.** The script, and `some_site_takes_writes_whichever_object_the_standby_loses_just_before_a_switch` in `crates/node/tests/membership/sites.rs`.
