# A step keeps the price of an earlier hour

Script: `tests/bugs/answers/bug_step_keeps_price_of_an_earlier_hour.py`. Found by an independent tester of the fixes.

**How it shows.** For a device that reports on change, a step's `integral(kw * price)` over a join by hours gives half the cost, and `duration_in(price, 3)` gives 0 for 12 hours.

**Cause.** crates/sql/src/courses/timetable.rs checks that the table has each hour, and not that what is looked up stays the same between two points.
