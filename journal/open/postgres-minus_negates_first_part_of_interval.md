# Minus negates first part of interval

Script: `tests/bugs/postgres/bug_minus_negates_first_part_of_interval.py`. Found by an independent tester of clients.

**How it shows.** A minus before an interval negates only its first part: `-interval '1 hour 30 minutes'` is 30 minutes back, and `-$1` does not change the sign.

**Cause.** DataFusion's planner puts the minus in front of the interval's text, where it reaches the first number only. A bound interval is written as `0 months 0 days N microseconds` (crates/postgres/src/params/decode.rs), so its zero is negated.
