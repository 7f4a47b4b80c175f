# Lagging standby shows rows of lifted period under rollup

Found by an independent tester of 0.9.0.

**How it showed.** A standby that is behind shows the rows that `retain --now` has erased under a rollup again, once the primary lengthens the period.

**Cause, as the tester read it.** Under a rollup, the primary keeps expired rows hidden after a lengthening by closing the rollup's time, in a `PutRollup` record. `Withdrawn::by` in crates/catalog/src/withdrawal.rs takes only the two `SetRetention` records, and `hide_in` replays those. That scans under a rollup go by the closed time and not by the expiry is inferred from the control.

**Fix.** The veil has the times that periods took, as expiries and as closed time of the rollups. [The design](../erasures-between-sites.md).

**Cost.** Rows that expire at the primary after the order show at the standby until their cut.

**Test.** `tests/bugs/second/bug_lagging_standby_shows_rows_of_lifted_period_under_rollup.py`. Also `no_erased_row_shows_and_no_other_is_lost`, a random model.
