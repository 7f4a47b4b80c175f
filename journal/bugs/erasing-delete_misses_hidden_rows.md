# Deleted rows came back with an undo

Script: `tests/bugs/erasing/bug_delete_misses_hidden_rows.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** Rows that a shorter retention or a dropped field hid were named by a DELETE, and all 10 were back after the undo.

**Cause.** The filters were made from the series that a scan showed, and a scan leaves out what can still be brought back.

**Fix.** While a table may hide rows, the filters come from the text of the condition: `=`, lists such as `/^(a|b)$/`, AND and OR. Any other
test of a tag is refused until the drop or retention is final or undone, since an erasure must do all that it says or nothing.

That is the cost: for up to the undo window, `!=` and open patterns do not work on such a table. A scan that shows hidden rows would lift
it, but is a new message and needs a feature level; it was not built.

**Tests.** The script, and `hidden_rows_are_deleted_or_the_statement_is_refused` in `tests/cluster/erasing.rs`.

**Not taken.** Always using the text is simpler. But `DELETE WHERE time < …` would then commit a deletion for every table of the database,
with or without rows, and be refused for cutting buckets of rollups that hold nothing.
