# Slow queries of one database get anothers refused

Found by an independent tester of 0.9.0.

**How it showed.** One database's cold queries take all 512 places of a node, and more than half of another database's dashboard is then refused.

**Cause, as the tester read it.** `Running::admit` in crates/sql/src/running.rs lets one database take every place, and then lets any other have `FEW_QUERIES`, which is 16. Nothing waits: the 17th is refused, though the first 16 end 50 ms later. Of the 512, all but 16 only wait for their database's own `flooding`.

**Fix and cost.** [A database leaves as many places free as it takes](cold-lookups_of_meters_take_every_place.md), which 0.9.0 lacked. None of the dashboard's 600 queries failed, while a third of the flood's did. A node can so run up to 1,024 queries.

**Test.** `tests/bugs/limits/bug_slow_queries_of_one_database_get_anothers_refused.py`.
