# Wide rows take the smallest node past its memory

Script: `tests/bugs/strain/bug_wide_rows_take_smallest_node_past_its_memory.py`. Seen by the author of an earlier fix to memory.

**How it shows.** 960 MB of texts of 60 KB took a node of 320 MiB to between 371 and 465 MiB, in tags or in fields. About 95 MiB of that was the code of a debug build. The peaks come and go, and no write was lost.

**Cause,** model-labelled and from reading. A merge holds a segment of each input and its output. Segments are as large on any node, and a merge is charged at most the working memory, 25 MiB here.
The shares for requests and unflushed rows were full at the peaks.

**Attempts.** None was built. Smaller segments on small nodes would not help with those that are stored. Give such a load more `--memory`.
