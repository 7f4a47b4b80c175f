# `restore --db` crawls on a sparse, wide table

- **Found by** an independent tester of the operator's tools. 0.8.0 has it too.
- **How it showed:** 40,000 rows with one point each, in a field of its own, took minutes to restore.
- **Cause:** `Copy::read` in src/backup/one_database.rs read `SELECT *`, which makes a cell for every row and column.
- **Fix:** a table of over 250 fields is read 250 at a time, and only the rows that have one of those.
- **Cost:** a full row of such a table is written as more lines. One with over 250 tags is still read whole.
- **Test:** `tests/bugs/backup/bug_restore_db_crawls_on_sparse_wide_table.py`.
