# A rejoin failed after many renames

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** its URL was too long. It was never released.
- **Cause:** the cursor carried all renames.
- **Attempt:** to carry none if they take over 2 KiB. A repeated rename was then [applied twice](standby-rejoin_applies_one_of_many_renames_twice.md).
- **Fix:** it carries none, and each page takes them from the log.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_fails_after_many_renames.py`.
