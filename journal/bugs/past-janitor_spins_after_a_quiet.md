# If the past outgrows `--undo-space` after a quiet, the coordinator lists the store and logs `the past has been shortened` in a tight loop, and frees nothing

- **Found by** an independent tester of the fixes to the past. It shows always. By reading, 0.8.0 has the loop too, but counts only twice an hour.
- **It shows** so: 8 MB are loaded under a bound of 2 MiB, and merged after 40 s of quiet. The next count logs 700 shortenings. The loop lasts a fifteenth of the quiet.
- **Cause.** `whole_pass` in crates/shard/src/past/janitor.rs keeps at least a sixteenth of the horizon's age. No cut lies between the horizon and that time, so `shorten` moves nothing, the age does not fall, and `share` never becomes 0.
- **Fix.** The share that is kept goes on halving, so it falls under a second within a few passes, whether or not the horizon moves.
- **Cost.** From the fifth pass on, each gives up more than it did.
- **Test.** `tests/bugs/past/bug_janitor_spins_after_a_quiet.py`.
