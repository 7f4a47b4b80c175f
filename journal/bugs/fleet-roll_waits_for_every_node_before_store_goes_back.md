# A roll waits for every node before the store goes back

Script: `tests/bugs/fleet/bug_roll_waits_for_every_node_before_store_goes_back.py`. Found by the tester of sites and rolls.

## How it showed

A roll whose release keeps the only store process from starting waits up to 6 s for each node before it turns that back. Nothing is served meanwhile.

`--store-exec` stops the process and fails. The control gives the same command with 0.8.0.

## Cause

`RemoteStores::restart` (src/upgrade/remote_stores.rs:78) saves the roll after the failed restart, and again before the one that undoes it. The catalog is in
the store that is down, and `save_roll` (src/upgrade/fleet.rs:164) gives each node 3 s in turn.

**Fix.** Nothing is saved after a restart that has failed, or before a process that is not ready goes back. No release had this bug.

**Test.** `tests/bugs/fleet/bug_roll_waits_for_every_node_before_store_goes_back.py`.
