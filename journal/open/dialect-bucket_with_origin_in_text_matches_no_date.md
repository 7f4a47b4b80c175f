# Bucket with origin in text matches no date

Found by an independent tester of 0.9.0.

**How it showed.** A day's bucket of a zoned time equals no date if `date_bin` has its origin in quotes, so a join of daily sums to prices is empty.

**Cause, as the tester read it.** crates/sql/src/mend/local/origins.rs, `makes_binned`, takes any text origin for a local one, and so puts the date at the zone's midnight. `date_bin` itself reads that text in UTC, so its buckets begin at 01:00 in Berlin. The page says the same as `makes_binned`.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_bucket_with_origin_in_text_matches_no_date.py`.
