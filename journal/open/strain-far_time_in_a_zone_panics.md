# Far time in a zone panics

Script: `tests/bugs/strain/bug_far_time_in_a_zone_panics.py`. Found by an independent tester of 0.8.0.

**How it shows.** A time at the end of the calendar, in a zone, makes a query panic and get 500 when it is cast to text or to a date. The node goes on.

**Cause,** model-labelled and as of 0.8.0. Arrow and DataFusion call chrono's `naive_local`, which panics with "Local time out of range". Only the result's encoders check the range.

**Attempts.** None yet.
