# A standby acknowledged a drop

Script: `tests/bugs/standby/bug_standby_acknowledges_drop.py`. Found by an independent tester of the standby.

**How it showed.** Drops of what it did not have yet got 200, so the client never went on to the primary.

**Cause.** Only a commit asked whether the site was open.

**Fix.** See [the design](../gate-for-changes.md). Writes and orders ask before the token is looked up too, since a new one may not have come over.

**Tests.** The script, and `a_standby_sends_on_every_change_also_where_it_would_find_nothing_to_do` in `tests/cluster/sites.rs`.
