# A roll passed a release that changed what stored views answer

Script: `tests/bugs/upgrade/bug_roll_passes_release_that_changes_stored_views.py`. The tester found it.

**How it showed.** A roll from 0.8.0 to 0.8.1 ended with "the release passed". Two views then gave other figures, and a third got 400.

**Cause.** The judge asked only its own test queries, which use plain aggregates.

**Fix.** While both releases run, `src/upgrade/views.rs` asks each view of an old and a new node in turns. One rule covers arriving rows, `now()` and `random()`:
a row counts only if all four answers of the old release have it and none of the new one's three does, or the reverse while the view stands still. Over 500 rows, each column's count,
extremes and mean stand for the rows. `ORDER BY` with a limit was rejected on paper, since a float's last bit can swap rows. A decimal that only gains places is the same,
or the 20 digits of 0.9.0 would turn back every cluster with a view of a mean price.

**Cost.** Three queries for each view that agrees, one at a time. A release that mends a view's wrong answer is turned back too, with the view's name, and needs `--no-judge`.
A lone node's views, one that takes over 3 s and one with no steady row are not compared. Values that change places among over 500 rows are not noticed.

**Tests.** The module's own, and the script. It rolled from 0.8.0, and relied on that release's differences. Proxies now stand for four releases that each change one view, and this build must then pass.
