# A roll compared no answers beside views

**Found by** an independent tester of rolls.

**How it showed.** A roll passes a release that answers wrongly if a database has views, since it tries one name and then finds "no rows".

**Cause.** It drew one name of each of eight databases, and one field. If that was a view, an empty table or a field without values, it gave the database up.

**Fix.** It goes on through the fields, the tables and the databases until eight have given questions. Leaving out views alone would have kept the siblings. In a cluster of many empty tables that delays the start by up to 30 s.

**Test.** `tests/bugs/fleet/bug_roll_compares_no_answers_beside_views.py`.
