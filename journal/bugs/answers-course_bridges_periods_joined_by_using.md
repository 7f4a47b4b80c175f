# A course bridged periods joined by `USING`

Script: `tests/bugs/answers/bug_course_bridges_periods_joined_by_using.py`. Found by an independent tester of SQL's answers.

**How it showed.** Four peak hours of 60 kWh came to 1,020.

**Cause.** Only a join's `ON` was searched for periods, and a subquery only for the bare time.

**Fix.** A join's keys, and each column that a subquery names, are traced too. Such a query gets 400, as with `ON`.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
