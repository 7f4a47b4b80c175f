# `repair --accept-loss` took all memory after the log had lost the closing of a stream

Found by the gate: `admitted/lost_split_cannot_be_given_up` once had its repair killed at 91.7 GB. 0.8.1 has the same code.

**Cause.** Before a stream is closed, its writer puts a table of contents that runs from its last slot to `u64::MAX`. If the entry that closed the stream is lost, the repair
takes it for open, and has it go on after all that was packed: at `u64::MAX`. It wrote that into the landmark and the manifests, and then listed every slot before it.
The script's timing decided whether the first stream had been closed by then. The first suspect, `known_end`, only believed what it was told.

**Fix.** Such a run counts up to its start, as it does for every other reader. And `known_end` fails, naming the stream, if that is said to have over 16 million untrimmed slots. It costs nothing.
A bucket on which the faulty repair has run gets that error, and must be restored from a backup.

**Test.** `a_stream_whose_closing_is_lost_with_the_end_of_the_log_goes_on_from_its_last_slot` in `crates/shard/tests/shard/audit.rs`. Without the first fix it meets 18446744073709551615 slots.
