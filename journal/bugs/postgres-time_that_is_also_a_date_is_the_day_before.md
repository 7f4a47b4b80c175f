# A time that is also a date was the day before

Script: `tests/bugs/postgres/bug_time_that_is_also_a_date_is_the_day_before.py`. Found by an independent tester of the clients, as a lead.

**How it showed.** It picked no row.

**Cause.** Its first place made it an instant in UTC. A time of day kept the offset that JDBC adds.

**Fix.** The one stays text, and the other loses its offset.

**Tests.** The script.
