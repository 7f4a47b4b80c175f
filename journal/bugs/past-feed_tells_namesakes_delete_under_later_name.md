# The feed told a namesake's delete under a later name

Found by an independent tester of the past. `tests/bugs/past/bug_feed_tells_namesakes_delete_under_later_name.py` shows it.

**How it showed.** A consumer erased rows of a table that never had that delete.

**Cause.** The delete in a dropped namesake was told too, under the name that an undrop gave it later.

**Fix.** Deletes and drops of fields in a table that is dropped at the time are not told.

**Tests.** The script, with and without `--control`.
