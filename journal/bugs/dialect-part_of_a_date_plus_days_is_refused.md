# Part of a date plus days is refused

Found by an independent tester of 0.9.0.

**How it showed.** `extract(dow FROM current_date - 1)` gets 400 with "Casting from Date32 to Interval", as does any part of a date plus or minus a number.

**Cause.** The days were followed through the sum as a duration, whatever the sum's type.

**Fix.** The operand's type is asked first.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_part_of_a_date_plus_days_is_refused.py`.
