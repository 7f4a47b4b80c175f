# The feed forgot the rows that it owed after an undrop

Script: `tests/bugs/past/bug_feed_owes_rows_across_pages_and_releases.py`. Written by the author of [the fix](past-feed_skips_rows_that_undrop_brings_back.md), which has the cause, the attempts and the cost.

**What it adds.** Several pages of owed rows, a delete and a new name among them, two dropped tables that come back one after the other, and the cursors' use at release 0.8.0.

**Tests.** The script.
