# Readings at the latest time get 400

Found by an independent tester of 0.9.0.

**How it showed.** `WHERE time = (SELECT max(time) …)` gets 400 for memory over very many meters, though the same query with that time written out is answered.

**Cause, as the tester read it.** `at_latest_time` in crates/sql/src/general/latest.rs turns the query into the last row of every series under `max(time) OVER ()`. A window without `PARTITION BY` holds all its input, so it keeps a row of every meter in order to return ten. It can neither be divided nor spill.

**Attempts.** None yet.

**Test.** `tests/bugs/many/bug_readings_at_the_latest_time_get_400.py`.
