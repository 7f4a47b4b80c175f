# A promoted full standby lacked segments

- **Found by** an independent tester of the fixes.
- **How it showed:** backups failed, and a rejoin never ended.
- **Cause:** an earlier fix deleted a dropped database's segments ahead of their cut.
- **Fix:** that fix was [taken back](standby-full_standby_never_frees_its_disk.md).
- **Cost:** a full standby needs more disk.
- **Test:** `tests/bugs/standby/bug_promoted_full_standby_lacks_segments.py`.
