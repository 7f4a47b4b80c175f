# A full standby deleted the segments of a new copy

- **Found by** an independent tester of the fixes.
- **How it showed:** after a promotion the rows were under neither name.
- **Cause:** an earlier fix deleted a dropped database's segments ahead of their cut.
- **Fix:** that fix was [taken back](standby-full_standby_never_frees_its_disk.md).
- **Cost:** a full standby needs more disk.
- **Test:** `tests/bugs/standby/bug_full_standby_deletes_segments_of_new_copy.py`.
