# A feed of a database refuses a bitwise condition

Script: `tests/bugs/past/bug_feed_of_database_refuses_bitwise_condition.py`. Found by an independent tester of the core.

Without `table`, `(status & mask) <> 0` got 400, though a query takes it.

Cause: `vet` (crates/sql/src/condition.rs) plans with untyped NULLs, for which `&` has no type.
