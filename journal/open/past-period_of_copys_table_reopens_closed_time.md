# A period of a copy's table reopens closed time

Script: `tests/bugs/past/bug_period_of_copys_table_reopens_closed_time.py`. Found by an independent tester of the operator's tools.

A database was restored to before a `database retain --now`. After `table retain … forever` in the copy, a line for the erased time got 204,
and its bucket then counted 1 row of 60. In a random story, erased raw rows showed again instead. 0.8.0 refuses the line.

Cause: The copy's rollups are closed without raising `newer_tables` (crates/catalog/src/past/copy.rs, `copy_database`), so the table passes for one that
has yet to take its history.
