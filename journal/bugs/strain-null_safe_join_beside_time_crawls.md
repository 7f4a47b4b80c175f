# A null-safe join beside the time crawled

Script: `tests/bugs/strain/bug_null_safe_join_beside_time_crawls.py`, which is the test. Found by an independent tester of queries, with `tests/clients/random_plans.py`.

**How it showed.** `ON (a.id IS NOT DISTINCT FROM b.id) AND a.time = b.time + …` had no answer after a minute for 50,000 meters. With `=` it takes a second.

**Cause.** DataFusion has one rule about NULLs for all of a join's keys. So beside an `=`, that condition was put to every pair of rows of one time.

**Fix.** It also gives a key, in which a value stands in for NULL. The condition stays, and tells the two apart.

**Cost.** One more key to hash. It is made only for columns of text, integers and times, and such a join is not divided by that tag.
