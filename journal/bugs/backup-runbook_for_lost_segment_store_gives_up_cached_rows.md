# The steps for a lost segment store gave up rows that a node had cached

Script: `tests/bugs/backup/bug_runbook_for_lost_segment_store_gives_up_cached_rows.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** The segment store's bucket was deleted. The documented flush wrote nothing again, and `repair --accept-loss` gave up all
100 rows, which the owner still served from its cache. 0.5.0 does the same.

**Cause.** A node knows only the old segment store until it restarts, and it put a segment from its cache nowhere else.

**Fix.** Such a segment goes to the main bucket when the segment store does not take it. Reads look there first, and the owner carries it
across after its restart. It is not held to `--segment-backlog`, but it cannot be more than the cache.

Telling operators to restart first was considered. That loses the cache of a node without `--dir`.

**Tests.** The script, with and without `--control`.
