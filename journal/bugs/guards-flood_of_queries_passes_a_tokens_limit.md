# Flood of queries passes a tokens limit

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a token with `--queries 1` that has a cursor open runs a thousand further queries, if it asks often and the cursor's node is 50 ms away.
- **Cause:** the keeper asked the seats' holders once for each query at the limit, one after another, until the askers took it for silent.
- **Fix:** all queries that were waiting when a round began go by its answers. So none waits for more than two.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_flood_of_queries_passes_a_tokens_limit.py`.
