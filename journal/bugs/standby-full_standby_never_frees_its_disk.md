# A full standby never freed its disk

- **Found by** an independent tester of the standby.
- **How it showed:** a final drop at the primary did not reach it.
- **Cause:** a drop comes in a cut, which a full store refuses, and the sweep waits for a cut.
- **Fix:** it then deletes the segments of databases that the primary's next cut lacks. Making `site/` vital would not do, since a cut has slots too. Segments of other databases stay, or a promotion would lose rows.
- **Cost:** queries of the dropped database fail until the cut.
- **Test:** `tests/bugs/standby/bug_full_standby_never_frees_its_disk.py`.
