# Gap filling of many meters gets 400

Found by an independent tester of 0.9.0.

**How it showed.** Filling the gaps of each meter gets 400 for memory once the meters are many, though the same groups are answered without the filling.

**Cause, as the tester read it.** `run` in crates/sql/src/gapfill/fill.rs collects its whole input, copies it into one batch and sorts that into another. `keeping_together` in general/parts/keys.rs does not know the node, so only the aggregate below it runs in parts, and their rows all meet in it.

**Attempts.** None yet.

**Test.** `tests/bugs/many/bug_gap_filling_of_many_meters_gets_400.py`.
