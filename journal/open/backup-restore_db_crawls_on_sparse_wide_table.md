# `restore --db` takes minutes for one megabyte of a wide table whose rows each have few of its fields, and the time grows with rows times columns

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: 40,000 rows have one point each, in a field of its own. The restore gets 40 s. In the control the table is as wide, and the points are in 40 rows.
- **Cause.** `Copy::read` in src/backup/one_database.rs reads `SELECT *`, which makes a cell for every row and column.
