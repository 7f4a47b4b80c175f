# Second sort key is dropped after a count

Found by an independent tester of clients.

**How it showed.** `SELECT count(*), id, rank() OVER (ORDER BY count(*)) … GROUP BY id ORDER BY 1, 2` ignores its second key, so pages hold other rows.

**Cause, as the tester read it.** an aggregate's output is marked as unique in the places of its keys. DataFusion's `projected_constraints` takes the places of a projection's targets where it needs those of its sources, so the mark stays on the first column, whatever comes to stand there. Rows that are sorted by a unique column without NULL satisfy any longer order, so the sort is left out.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_second_sort_key_is_dropped_after_a_count.py`.
