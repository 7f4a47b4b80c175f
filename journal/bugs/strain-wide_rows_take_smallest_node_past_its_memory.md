# Wide rows take the smallest node past its memory

Script: `tests/bugs/strain/bug_wide_rows_take_smallest_node_past_its_memory.py`. Seen by the author of an earlier fix to memory.

**How it shows.** 960 MB of texts of 60 KB took a node of 320 MiB to between 371 and 465 MiB, in tags or in fields. About 95 MiB of that was the code of a debug build. The peaks come and go, and no write was lost.

**Cause,** model-labelled and from reading. A merge holds a segment of each input and its output. Segments are as large on any node, and a merge is charged at most the working memory, 25 MiB here.
The shares for requests and unflushed rows were full at the peaks.

**Fix.** A node writes segments so small that twelve fit in what a merge may hold: 4 MiB on the smallest, and the usual 16 MiB from 1.2 GiB of `--memory` on. Where late rows are parted from timely ones
still goes by the usual size, since the planner must foresee that. With segments of 5 MiB the peaks were 301 and 305 MiB, and with 4 MiB they are 286 to 297.

**Cost.** A small node stores up to four times as many objects.

**What is left.** It still merges the larger segments that it finds, six at a time.

**Test.** The script.
