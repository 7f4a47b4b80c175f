# Text with an offset was the day before in a list and in `to_date`

Script: `tests/bugs/answers/bug_text_with_offset_is_day_before_in_list_and_to_date.py`. Found by an independent tester of SQL's answers.

**How it showed.** Local midnight picked the rows of the day before.

**Cause.** Only the cast of one text was mended.

**Fix.** So is `to_date`, and the items of an array are cast one by one.

**Tests.** The script.
