# A bound default turns integers into decimals

Script: `tests/bugs/postgres/bug_bound_default_turns_integers_into_decimals.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** `coalesce(word, $1)` of an unsigned field, with 0, made a float field, kept the remainder of a division, and was refused by `to_hex`. 0.8.0 had all three right.

**Cause.** `crates/postgres/src/params/decode.rs` reads a whole number beside an unsigned field as a decimal.
