# A rejoin applied one of many renames twice

- **Found by** the author of [an earlier fix](standby-rejoin_fails_after_many_renames.md), a model, as its cost.
- **How it showed:** after 40 renames, a stranded value showed in another field, and that field's own was set aside.
- **Cause:** the renames went from page to page in the cursor, which dropped them all once they took 2 KiB.
- **Fix:** each page takes them from the feed's history of the log. The cursor is the feed's own again.
- **Cost:** none. It takes this release at both sites.
- **Test:** `tests/bugs/standby/bug_rejoin_applies_one_of_many_renames_twice.py`.
