# A roll finds no rows among many tables

Script: `tests/bugs/fleet/bug_roll_finds_no_rows_among_many_tables.py`. Found by the tester of sites and rolls.

## How it showed

A roll compares no answers in a database with very many tables, and says that it has found no rows.

A database has 100,000 tables with rows, and the command reaches the cluster over a link of 1 MB/s. The control gives the same command with 0.8.0.

## Cause

`about` (src/upgrade/questions.rs:119) asks for all names, where 0.8.0 had `LIMIT 1000`. A reply that takes over 3 s counts as an empty list.

**Fix.** The names are fetched a thousand at a time, until a table has rows. No release had this bug.

**Test.** `tests/bugs/fleet/bug_roll_finds_no_rows_among_many_tables.py`.
