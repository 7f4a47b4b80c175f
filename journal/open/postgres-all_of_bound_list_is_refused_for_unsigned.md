# `<> ALL($1)` is refused for unsigned fields and decimals

Script: `tests/bugs/postgres/bug_all_of_bound_list_is_refused_for_unsigned.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** With a list that has no type, `code <> ALL($1)` got an error about `array_has`. 0.8.0 gave the right rows.

**Cause.** `crates/postgres/src/params/decode.rs` now reads the items as `numeric`, and `array_has` finds no type that they share with the column.
