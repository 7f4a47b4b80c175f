# A rollup of an earlier format passes memory

Script: `tests/bugs/strain/bug_rollup_of_an_earlier_format_passes_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-scan_of_an_earlier_format_passes_memory.md).

**How it shows.** A new rollup of 4 million series that 0.6.0 had stored took a node of 320 MiB to 472 MiB, and had stored nothing after a minute. A lookup of 999 of them by `IN` took it to 389 MiB, and a query
that was refused to 417. About 95 MiB of each is the code of a debug build.

**Cause,** model-labelled. Indexes of the formats before 0.8.0 cannot be read in bands, and only whole scans of queries are refused for them.

**Attempts.** On paper only. Refusing the step would keep the rollup behind, and expired rows with it, until the segments are rewritten, which can take 14 days.
