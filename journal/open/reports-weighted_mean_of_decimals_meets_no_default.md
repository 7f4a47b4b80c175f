# A weighted mean of decimals is refused beside a default

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_weighted_mean_of_decimals_meets_no_default.py`.

`coalesce(sum(price * kwh) / sum(kwh), 0.0)` gets 400, as do a `CASE` with that default and a sum with `a / b * c`. 0.8.0 answers them.

`of_quotient` in `crates/sql/src/mend/places.rs` leaves the quotient as `Decimal256(76, 14)`, which has no common type with a narrow decimal of more places.
