# A restored site cannot rejoin

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_restored_site_cannot_rejoin.py).

## How it showed

An old primary that was restored from its backup cannot `rejoin`, and at its next start it forgets that it is superseded and takes writes again.

The primary is cut off, saves a row, is backed up and dies, and the standby is promoted. The backup is restored to a new store, the old node starts there, and `rejoin` is run. It merges the row and fails with "site/head is missing". The node, which now says `superseded`, is restarted. In the control it starts on its own store.

0.8.0 has it too.

## Cause

A backup leaves `site/` out, and `Site::rejoin` in crates/standby/src/orders.rs only updates a head, where `offer` and `hand_over` found one. `Primary::start` in primary/mod.rs commits `Detach` at every start of a restored bucket without a head, which also ends a closure that came later.
