# A superseded site without its head took writes again

- **Found by** reading, after the fixes beside it.
- **How it showed:** there were two primaries.
- **Cause:** a rejoin leaves a restore's note, and a bucket with that and no head passed for a restored copy.
- **Fix:** the head is [put back from its spare](standby-standby_without_its_head_takes_writes.md).
- **Cost:** none besides.
- **Test:** `tests/bugs/standby/bug_primary_without_its_head_forgets_its_promotion.py`.
