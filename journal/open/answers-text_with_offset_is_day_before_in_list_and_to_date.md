# Text with an offset is the day before in a list and in `to_date`

Script: `tests/bugs/answers/bug_text_with_offset_is_day_before_in_list_and_to_date.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** A condition on 1 March, written as local midnight with its offset, gave the row of 28 February.

**Cause.** `written_date` in `crates/sql/src/mend/times.rs` mends only the cast of one text.
