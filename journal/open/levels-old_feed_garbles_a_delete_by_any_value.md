# Old feed garbles a delete by any value

Found by an independent tester of 0.9.0.

**How it showed.** After going back, the feed tells a `delete --has-tag` as one of the tag value "\nany value", so a consumer's copy keeps the erased rows.

**Cause, as the tester read it.** crates/past/src/any_value.rs, `tend_marks`, counts on the horizon to keep 0.8.1 from such a delete. But a cursor ends only with its reels, and the events come from the log, which stays. So the cursor of a database that had no rows between it and the delete outlasts the horizon, and 0.8.1 reads `RowFilter::ANY_VALUE` as a plain value.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_old_feed_garbles_a_delete_by_any_value.py`.
