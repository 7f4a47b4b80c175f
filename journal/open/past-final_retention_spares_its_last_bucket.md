# A final retention leaves the rows of its last bucket in the past

- **Found by** an independent tester of the past. 0.8.0 has it too. `tests/bugs/past/bug_final_retention_spares_its_last_bucket.py` shows it.
- **It shows** under a rollup, for the erased rows of the bucket in which the new period ends. No restore or feed shows them. But their bytes stay in the past's reels and segments
  for the rest of the undo window, and in a copy that is restored to a time before that retention.
- **Cause.** `FinalExpiry::taken_over_by` stops at the start of that bucket. A copy has the bucket's later rows, so its rollup follows the bucket's raw rows, and needs them all.

## The attempt

The scrub was let go on to the period's end once the bucket was sealed. The script then held, but copies answered wrongly. A bucket had the values 100, 200 and 300, which were erased, and 1 and 3:

| In the copy's rollup | Now | With the attempt |
|---|---|---|
| `count`, `sum` | 5, 604 | 5, 604 |
| `stddev`, which is computed from the raw rows | 129.5 | 1.4 |
| `count`, `sum` after one more line, of 2 | 6, 606 | 3, 6 |

That is worse than the leak, so it was taken back. Two other ways were weighed. To close the whole bucket in the copy would hide rows that were not erased. To compute it from those rows
alone would lose figures that the source keeps.

## What a fix needs

A rollup whose bucket is final while some of its raw rows can still be read. Today one time in its record both refuses lines and hides raw rows, and older releases destroy the raw rows of
a final bucket. So it takes a new record, and a level.
