# A Parquet export of a table with 300 fields is broken off for memory

Script: `tests/bugs/strain/bug_parquet_export_of_wide_table_breaks_off.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. Not looked for in the code. It fails late, so something grows with the output, perhaps the metadata of the row groups for the file's footer.

No fix has been tried.
