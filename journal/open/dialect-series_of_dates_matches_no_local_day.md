# Series of dates matches no local day

Found by an independent tester of 0.9.0.

**How it showed.** A calendar from `generate_series` of dates matches no local day, so the usual chart with its empty days filled in is all zeros.

**Cause, as the tester read it.** crates/sql/src/mend/local/origins.rs, `Kind::of_stored`, calls every time of a series `Written`, whatever the call's arguments were. `Kind::origin` does not follow a value into a list, so `unnest` loses its kind, and `makes_dated` asks only for the type of `date_bin`'s value. A value whose kind is lost is silently taken to be in UTC.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_series_of_dates_matches_no_local_day.py`.
