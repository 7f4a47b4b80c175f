# Prepared statement runs old values at standby

Script: `tests/bugs/standby/bug_prepared_statement_runs_old_values_at_standby.py`. Found by an independent tester of 0.8.0.

**How it shows.** At a standby, a prepared statement of `flightsql-dbapi` runs with its previous values once the node that held the later ones has stopped. A primary refuses it.

**Cause,** model-labelled and as of 0.8.0. The guards in crates/sql/src/bindings.rs go by the catalog's members and roster, which are the primary's: `Departures::of` (line 44) never sees a standby's node go, and a silent one counts only if a member has its name (line 127). A standby's node that leaves does not mark the others' values either (line 187).

**Attempts.** None yet.
