# Prepared statement runs old values in a standby's roll

Script: `tests/bugs/standby/bug_prepared_statement_runs_old_values_in_standbys_roll.py`. Found by the tester of the fixes to sites and connections.

## How it showed

While a standby is rolled from 0.8.0, a new node runs a prepared statement of `flightsql-dbapi` with its previous values.

Values are bound on the new node and never run. The next are bound on the node of 0.8.0, which gets SIGTERM. In the control both nodes are new.

It shows always, on 0.8.0 too.

## Cause

`Departures::seats` (crates/sql/src/bindings.rs) goes by `Head::losses` (crates/standby/src/head.rs), which only a new node that changes the seats counts up. A
node of 0.8.0 gives up its own seat, and neither counts that nor spends its statements.
