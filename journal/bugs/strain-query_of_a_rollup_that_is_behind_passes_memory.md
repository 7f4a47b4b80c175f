# A query of a rollup that is behind passed memory

Script: `tests/bugs/strain/bug_query_of_a_rollup_that_is_behind_passes_memory.py`, which is the test. An independent tester of 0.8.0 left the lead, and the author of the fix followed it.

**How it showed.** With keys of 5 KB, a query of a new rollup took a node of 320 MiB past its container's limit.

**Cause.** It shares [the map of a step](strain-rollup_passes_memory_at_every_start.md). With that bounded, keys of 60 KB still took 560 MiB: eight searches each had a scan's whole room for indexes,
and a slice copied all their keys.

**Fix.** The searches share one room, and a small node runs fewer at once. Keys count towards the cost of their slices.

**Cost.** A node under the default `--memory` searches fewer sets side by side.
