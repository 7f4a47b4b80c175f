# Series of dates matches no local day

Found by an independent tester of 0.9.0.

**How it showed.** A calendar from `generate_series` of dates matches no local day, so the usual chart with its empty days filled in is all zeros.

**Cause.** A series' times were all taken for written ones, a value lost its kind in a list, and a bucket with an origin was dated only by its type.

**Fix.** A series has the kind of its start, by a marked cast. A list has the kinds of its values, and a bucket that of its time.

**Attempts.** The kind is still traced, and not a part of the type: Arrow's types have no room for it, and functions drop a field's metadata. So a value still loses it in a struct, such as a selector's, and is then in UTC.

**Cost.** A series from a date is now local beside a zoned time, and one from an instant keeps that under `AT TIME ZONE`.

**Test.** `tests/bugs/dialect/bug_series_of_dates_matches_no_local_day.py`. `tests/clients/test_meanings.py` has its siblings.
