# A restore to a quiet time lacks a whole rollup after a final retention

- **Found by** an independent tester of the past. 0.8.0 has it too.
- **It shows** when a roll-up ends after the last cut of a cluster that gets no writes. The restore succeeds, and its rollup counts 0 of 1,200,000 rows.
- **Cause.** A roll-up asks for no cut, so the restore gets the manifest from before it, whose raw rows the scrub has freed.
- **Fix.** An owner that has rolled rows up asks for a cut, as a writer does for rows.
- **Cost.** One more entry of the catalog for each step of a roll-up in an otherwise idle cluster. An owner that dies within a second of its last step asks for none, but its failover brings one.
- **Test.** `tests/bugs/past/bug_restore_to_quiet_time_lacks_whole_rollup.py`.
