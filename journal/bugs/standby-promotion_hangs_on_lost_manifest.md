# A promotion hung on a lost manifest

- **Found by** reading, after the fixes beside it.
- **How it showed:** no database took writes.
- **Cause:** the takeover read every manifest, and tried for ever.
- **Fix:** it puts an unreadable one in its place, which `repair` rebuilds. With none at all, a shard could inherit its ancestors' empty ones.
- **Cost:** that shard fails until the repair.
- **Test:** `tests/bugs/standby/bug_promotion_hangs_on_lost_manifest.py`.
