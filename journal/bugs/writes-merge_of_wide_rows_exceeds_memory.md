# A merge of very wide rows passed `--memory`, at each owner in turn

Script: `tests/bugs/writes/bug_merge_of_wide_rows_exceeds_memory.py`. Found by an independent test of the write path, before this round's fixes.

**How it showed.** A series of 9,000 fields took a node of 320 MiB past 600 in a routine merge. Under a container's limit it was killed soon
after every start, since the merge was never committed.

**Cause.** A merge decodes a stretch of 4,096 rows in all its columns at once. A chunk's weight counts rows and strings, but not columns.

**Fix.** A merge weighs each chunk by its rows times its fields, over 256, if that is more. So a stretch has about a million points. The
weight is worked out as the chunk is read, so it holds for the segments of every release, and the format is the same. Series of up to 256
fields merge as before. Wider ones keep shorter chunks, which cost some space.

**Tests.** The script, which does not depend on timing.

**Not taken.** Storing the larger weight would help only new segments, and scans read the stored excess as bytes of text.

**What is left.** One chunk is never cut, so a long and wide one that an earlier release merged is still decoded whole if later rows overlap
it.
