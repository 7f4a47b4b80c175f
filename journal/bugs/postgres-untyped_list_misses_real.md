# Untyped list misses real

Script: `tests/bugs/postgres/bug_untyped_list_misses_real.py`. Found by an independent tester of queries.

**How it showed.** `kw::real = ANY($1)` misses 0.1, and `<> ALL($1)` keeps it, if the list is bound as text without a type.

**Cause.** `decode::untyped` (crates/postgres/src/params/decode.rs) reads the items as floats of 64 bits. `plain_number` keeps only a lone value quoted, and `Bound::new` applies `as_real` only to values whose type the client knows.

**Fix.** Its items are `real` too.
