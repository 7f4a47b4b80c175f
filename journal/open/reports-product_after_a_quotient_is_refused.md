# A product of decimals after a quotient is refused

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_product_after_a_quotient_is_refused.py`.

`wh / 1000 * price * fx * vat` gets 400 whatever the values, and other products overflow at about a million. 0.8.0 answers them.

`of_product` in `crates/sql/src/mend/places.rs` widens only one factor, so coercion doubles the places at each step. It also passes over factors that have more than a quotient's 14 places.
