# A decimal that is divided by a quotient is refused

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_decimal_over_a_quotient_is_refused.py`.

`gross / (1 + vat / 100)` of decimal columns gets 400: "Cannot coerce arithmetic expression Decimal256(76, 10) / Decimal128(38, 14)". 0.8.0 answers it.

`of_quotient` in `crates/sql/src/mend/places.rs` widens only the dividend. Beside a divisor of over ten places, their common type would need over 76 digits.
