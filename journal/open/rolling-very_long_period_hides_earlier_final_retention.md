# A very long period hides an earlier final retention of 0.8.0

Script: `tests/bugs/rolling/bug_very_long_period_hides_earlier_final_retention.py`. Found by an independent tester of the past.

A restore showed an erased row, after another table had been created with 999 years. 0.8.0 does not show it.

Cause: `FinalExpiry::between` (crates/catalog/src/past/expiry.rs) makes no record for that period, so nothing leads to the shortening before it.
