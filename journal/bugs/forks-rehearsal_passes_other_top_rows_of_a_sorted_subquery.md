# Rehearsal passes other top rows of a sorted subquery

Found by an independent tester of the fixes.

**How it showed.** A rehearsal exits with 0 though the top two of a ranking become other devices, if the ranking is sorted in a subquery and the `LIMIT` is outside. Release 0.9.0 has it too.

**Cause.** `Shape::of` in src/upgrade/rehearse/shape.rs looks only at the outermost `ORDER BY`. With none it compares no order and takes the limit for open, though a query keeps the order of its subquery.

**Fix.** A query that hands on the rows of one sorted subquery counts as sorting by keys that it does not show. Its limit leaves nothing open, and another order gives status 2.

**Cost.** Ties in such a subquery give 2, or under a limit 1. The order of a view, also under another query's limit, is still not compared.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_other_top_rows_of_a_sorted_subquery.py`.
