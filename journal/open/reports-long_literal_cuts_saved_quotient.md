# Long literal cuts saved quotient

Script: `tests/bugs/reports/bug_long_literal_cuts_saved_quotient.py`. Found by a tester of the engine, by comparing this build with 0.8.0.

**How it showed.** A statement that sets a decimal column computes otherwise than its query: 1000 / 7.5 is saved as 133.30, and a float
keeps four places. 0.8.0 does not have it.

**Cause.** `keep_long_numbers` (crates/statements/src/values.rs) makes such a literal a decimal in every subquery, though it is not what is
saved. Arithmetic above it is then that of decimals, also for the other rows of its `VALUES`, and for columns that are no decimals.
