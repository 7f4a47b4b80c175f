# A refused change of a time series has lost its SQLSTATE

- **Found by** an independent tester of PostgreSQL's port, before the release of 0.8.1. 0.8.0 does not have it.
- **How it showed:** `DELETE`, `UPDATE`, `TRUNCATE` and `DROP TABLE` got 42000 in place of 0A000.
- **Cause:** the rule for the words "SQL only reads" was taken out of `crates/postgres/src/error.rs`.
