# Part of a date plus days is refused

Found by an independent tester of 0.9.0.

**How it showed.** `extract(dow FROM current_date - 1)` gets 400 with "Casting from Date32 to Interval", as does any part of a date plus or minus a number.

**Cause, as the tester read it.** a guess. Coercion makes the number a duration, and `OF_DURATION` in crates/sql/src/mend/times.rs follows it through the sum without asking for the sum's type, so `parts_of_duration` casts the date to an interval.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_part_of_a_date_plus_days_is_refused.py`.
