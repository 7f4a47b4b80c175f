# A scan of an earlier format passed memory

Script: `tests/bugs/strain/bug_scan_of_an_earlier_format_passes_memory.py`, which is the test. Admitted by the author of [an earlier fix](writes-merge_of_many_series_exceeds_memory.md), and shown by the author of this one.

**How it showed.** A sum over 3 million series that 0.6.0 had stored took a node of 320 MiB to between 451 and 647 MiB, and their compaction to 458 MiB.

**Cause.** Indexes in the order of keys cannot be read in bands. A merge had 128 MiB to sort them anew, on any node.

**Fix.** Past a round's room, such indexes are decoded a few at a time, and the query gets 400 if the next would take the process past `--memory`. So whatever fits is still answered. A small node sorts in
as little as 32 MiB. The peaks were then 330 to 373 MiB, and 275 to 321 MiB.

**Cost.** Below the default `--memory`, rewriting an earlier format takes up to four times the passes. An asking node of 0.8.0 gives the refusal as 500.

**What is left.** The last index is judged by its stored size, so it can pass `--memory` by some tens of MiB. A rollup's step has nobody to refuse, and nor is a lookup by tags refused. An index of the first format is still decoded whole in a merge.
