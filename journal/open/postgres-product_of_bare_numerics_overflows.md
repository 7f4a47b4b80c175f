# Product of bare numerics overflows

Script: `tests/bugs/postgres/bug_product_of_bare_numerics_overflows.py`. Found by an independent tester of clients.

**How it shows.** A product of three small values that are cast to `numeric`, such as hours times power times price, is refused as an overflow.

**Cause.** A constant now keeps all its places under a bare `NUMERIC`, and an integer's quotient has ten (crates/sql/src/mend/places.rs). A product's places add up, in 128 bits, so 18 + 10 + 10 leave no whole digit.
