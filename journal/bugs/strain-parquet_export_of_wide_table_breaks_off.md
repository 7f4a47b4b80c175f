# A Parquet export of 300 fields was broken off for memory

Script: `tests/bugs/strain/bug_parquet_export_of_wide_table_breaks_off.py`. Found by an independent test of 0.8.1.

**How it showed.** It broke off after 837 MB at the default memory.

**Cause.** The empty dictionaries of 312 columns took more than a row group may hold, so each step of 3 MB ended one. The footer keeps a record and two indexes of pages for each column of each row group.

**Fix.** With over 64 columns, only text has a dictionary, and pages have no index. A row group may hold 128 KiB for each column, up to a quarter of the query's memory. The cost is a larger file where a wide table's numbers repeat. The script's file is 274 MB, where it had passed 609 MB when it broke off. The footer still grows with the file, slowly.

**Tests.** The script.
