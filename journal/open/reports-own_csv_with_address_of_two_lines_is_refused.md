# Own CSV with address of two lines is refused

Script: `tests/bugs/reports/bug_own_csv_with_address_of_two_lines_is_refused.py`. Found by a tester of the engine, by comparing this build
with 0.8.0.

**How it showed.** The program's own CSV of a table without time is refused whole, for a text of two lines that is rightly quoted. 0.8.0
does not have it.

**Cause.** `Register::is_one_row` (src/client/write/table/register.rs) takes one column in which both lines have a number as proof of two
rows.
