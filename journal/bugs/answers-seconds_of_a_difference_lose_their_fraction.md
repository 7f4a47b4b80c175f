# Seconds of a difference lose their fraction

Script: `tests/bugs/answers/bug_seconds_of_a_difference_lose_their_fraction.py`. Found by an independent tester of clients.

**How it showed.** `extract(second FROM a - b)` drops the fraction, so a gap of 0.75 s is 0, and a difference's parts do not add up to it.

**Cause.** `date_part` gives an integer for every unit but `epoch`, and `parts_of_duration` (crates/sql/src/mend/times.rs) keeps that.

**Fix.** The seconds of a difference or an interval are a float. Those of a time stay whole, as in DuckDB, since queries divide and group by them.
