# A standby without its head took writes

- **Found by** an independent tester of the standby.
- **How it showed:** it lost `site/head`, restarted behind a cut link, and became a second primary.
- **Cause:** a bucket with no head passed for a primary's.
- **Fix:** `site/spare` follows each lasting change of the head, and whoever misses the head puts it back. The log corrects a spare from before a takeover. Without both, a node that the catalog lists as a standby's does not join. A primary gets its own head back too, with its ID.
- **Cost:** a get and a put for each cut.
- **Test:** `tests/bugs/standby/bug_standby_without_its_head_takes_writes.py`.
