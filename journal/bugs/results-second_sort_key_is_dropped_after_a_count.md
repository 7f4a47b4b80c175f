# Second sort key is dropped after a count

Found by an independent tester of clients.

**How it showed.** `SELECT count(*), id, rank() OVER (ORDER BY count(*)) … GROUP BY id ORDER BY 1, 2` ignores its second key, so pages hold other rows.

**Cause.** DataFusion leaves an aggregate's mark of unique keys at their places when a projection moves them.

**Fix.** Below any sort, an operator that knows nothing of its rows follows each aggregate (`general/unique.rs`).

**Cost.** Groups that come in order already are sorted again.

**Test.** `tests/bugs/results/bug_second_sort_key_is_dropped_after_a_count.py`.
