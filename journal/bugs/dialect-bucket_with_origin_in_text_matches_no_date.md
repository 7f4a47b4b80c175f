# Bucket with origin in text matches no date

Found by an independent tester of 0.9.0.

**How it showed.** A day's bucket of a zoned time equals no date if `date_bin` has its origin in quotes, so a join of daily sums to prices is empty.

**Cause.** Any origin in quotes was taken for a local one, though `date_bin` reads it in UTC.

**Fix.** The origin is evaluated. Buckets of days that begin at a midnight in UTC meet dates in UTC.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_bucket_with_origin_in_text_matches_no_date.py`. `tests/clients/test_meanings.py` has its siblings.
