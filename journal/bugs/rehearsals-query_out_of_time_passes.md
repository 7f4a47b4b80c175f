# A query that ran out of time with both releases passed a rehearsal

- **Found by:** the rehearsal's tester, by reading.
- **Symptom:** the query was listed as refused by both releases, and the exit status was 0, though nothing of it had been compared.
- **Cause:** the judge looked for the words "time limit" and "timeout". The engine says "ran for longer than its limit". The judge's own test made its messages up.
- **Fix:** it looks for the engine's words. It costs nothing.
- **Test:** `a_query_that_is_out_of_time_with_both_releases_does_not_pass`, in `tests/cluster/rehearsals.rs`, which takes the message from a real node.
