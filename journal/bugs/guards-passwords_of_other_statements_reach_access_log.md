# Passwords of other statements reach the access log

- **Found by** an independent tester of [the first fix](guards-passwords_in_other_spellings_reach_access_log.md).
- **How it showed:** the log kept the password of `EXPLAIN CREATE USER`, `CREATE DATABASE … PASSWORD` and `COPY … CREDENTIALS`.
- **Cause:** a statement passed for ours by its first words.
- **Fix:** `EXPLAIN` is looked through. Options of `CREATE TABLE` and `CREATE DATABASE`, and a `COPY` that does not use the connection, count as foreign, since none of them runs. More words announce a secret, and so does `://`. A feed's condition is never taken for a statement, or a column named `load` would hide it.
- **Cost:** the log's thread tokenizes more texts. A secret that no such word precedes is still kept.
- **Tests:** `tests/bugs/guards/bug_passwords_of_other_statements_reach_access_log.py`, and those of `crates/sql/src/parse/passwords.rs`.
