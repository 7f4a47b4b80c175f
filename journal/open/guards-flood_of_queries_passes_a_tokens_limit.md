# Flood of queries passes a tokens limit

Found by an independent tester of 0.9.0.

**How it showed.** A token with `--queries 1` that has a cursor open runs a thousand further queries, if it asks often and the cursor's node is 50 ms away.

**Cause, as the tester read it.** crates/limits/src/seats.rs, `grant_seat`, holds the token's lock while it asks the holders, and does so for every query at the limit. So the keeper answers 20 a second, and the rest queue. After `PATIENCE` an asker takes the keeper for silent, and `take_if` allows each node the whole limit.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_flood_of_queries_passes_a_tokens_limit.py`.
