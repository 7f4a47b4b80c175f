# Old feed garbles a delete by any value

Found by an independent tester of 0.9.0.

**How it showed.** After going back, the feed tells a `delete --has-tag` as one of the tag value "\nany value", so a consumer's copy keeps the erased rows.

**Cause.** crates/past/src/any_value.rs, `tend_marks`, counts on the horizon to keep 0.8.1 from such a delete. But a cursor ends only with its reels, and the events come from the log, which stays. So the cursor of a database that had no rows between it and the delete outlasts the horizon, and 0.8.1 reads `RowFilter::ANY_VALUE` as a plain value.

**Fix.** A lowering to 0.8.1 reads the entries that a cursor can reach, and gives each database with such a delete a *fence*: the end of a graft that never began. It changes no catalog, and this release's feed passes it. 0.8.1 looks for its beginning and answers 410, so a consumer never counts as caught up with a wrong copy.

**Attempts that failed.** A record that 0.8.1 cannot decode would have ended the cursors of every database, by its code.

**Cost.** 0.8.1 still delivers the garbled event, which matches no row, just before the 410. It and 0.9.0 also refuse that database's cursors between the delete and the lowering.

**Test.** `tests/bugs/levels/bug_old_feed_garbles_a_delete_by_any_value.py`.
