# A time in CET no longer fits its pattern

Found by an independent tester.

**How it shows.** `to_timestamp` and `to_date` refuse written text that ends with `CET` unless all patterns end with `%Z`. 0.9.0 answers them. With such patterns, a column of that text is an hour early in summer.

**Cause.** `as_offsets` in `sql/src/mend/abbreviations.rs` replaces the name by an offset before the pattern reads it, and `in_values` passes over these calls.

**Way round.** Give one pattern, which ends with `%Z`.

**Test.** `tests/bugs/dialect/bug_time_in_cet_no_longer_fits_its_pattern.py`.
