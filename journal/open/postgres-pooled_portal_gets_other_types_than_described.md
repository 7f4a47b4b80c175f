# Behind a pooler, a described portal gets other types

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_pooled_portal_gets_other_types_than_described.py`.

`n * $1` with a decimal is described by its portal as a float. Run undescribed on another connection, it gives the bytes of a decimal. 0.8.0 gives a float both times.

`execute` in `crates/postgres/src/session/extended.rs` assumes that the client had the statement described, and the two descriptions differ.
