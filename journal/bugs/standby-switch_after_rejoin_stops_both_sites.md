# A switch just after `rejoin` stopped both sites

Script: `tests/bugs/standby/bug_switch_after_rejoin_stops_both_sites.py`. Found by an independent tester of the standby.

**How it showed.** The new primary's nodes called a sound catalog damaged.

**Cause.** Stranded segments of a database that the catalog never had passed for proof of a lost entry.

**Fix.** See [the design](../changing-roles.md). They are deleted before the primary yields, as are those of such shards.

**Tests.** The script.
