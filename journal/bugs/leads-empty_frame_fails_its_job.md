# Empty frame fails its job

Found by an independent tester of 0.9.0.

**How it showed.** A data frame without rows, as a job has on a quiet day, gets "malformed Flight request" from pandas' `to_sql` as the manual shows it.

**Cause.** crates/flight/src/prepared.rs, `bind`, refuses a call without messages. The driver sends none, not even the descriptor, for a frame without batches.

**Fix.** A DoPut without messages is answered with a count of 0.

**Cost.** None.

**Test.** `tests/bugs/leads/bug_empty_frame_fails_its_job.py`.
