# Series behind a star deletes every row

Found by an independent tester of the fixes.

**How it showed.** Behind `WITH days AS (SELECT * FROM generate_series(…) AS day)`, `day` is still the outer table's, so a `DELETE` takes every row.

**Cause.** Behind a `*` a series' column stays `value`, so its alias meant the outer row's column.

**Fix.** A bare outer name that is the alias of such a series gets 400, unless the same clause uses the series as `value`.

**Cost.** None.

**Test.** `tests/bugs/divided/bug_series_behind_a_star_deletes_every_row.py`. `tests/clients/test_meanings.py` has its siblings.
