# Untyped number misreads unsigned and real

Script: `tests/bugs/postgres/bug_untyped_number_misreads_unsigned_and_real.py`. Found by an independent tester of clients.

**How it shows.** With a number that is sent without a type, `pulses / $1` of an unsigned field keeps its fraction, and `kw::real = $1` misses its row.

**Cause.** An unsigned field is `numeric` on this port, so its parameter becomes a decimal (crates/postgres/src/params/infer.rs). And `from_text` (crates/postgres/src/params/decode.rs) reads a `real` with 64 bits, so 0.1 is not the 0.1 of 32 bits.
