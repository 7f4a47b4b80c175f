# Repeated rejoin takes own merge for a tenant

Script: `tests/bugs/standby/bug_repeated_rejoin_takes_own_merge_for_a_tenant.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A `rejoin` that is run again after an interruption merges no more of a new database, since it takes what its first run made for another tenant's.

Only the old site makes the database `depot` and a token for it. `rejoin` is killed once the primary has that database, and is run again. In the control the
first run ends by itself.

It shows always. Release 0.8.0 merges them all.

## Cause

`Tenants::may_differ` (src/standby/tenants.rs) holds if the name is in use at the primary and only the old site has tokens for it. The merge itself puts it in
use (`EnsureDatabase` in crates/standby/src/stranded/merge.rs).
