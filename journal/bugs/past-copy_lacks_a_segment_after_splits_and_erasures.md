# A copy lacks a segment of the past after splits and final erasures

- **Found by** the model in `crates/shard/tests/shard/restores/erased/figures.rs`, at seed 57, in about a third of the runs.
- **It showed** as a failed query, not a wrong answer: a new copy named a missing segment from the folder of the source's first shard.
- **Cause.** In a state where one heir of a split lists a volume and the other has opened it, the volume counts only for the first one's region. The source passes over its segments that cannot reach that region,
  so the restore did not see that one had a stand-in and was deleted. A loan moves the region out of `visible`, which is all that `may_reach` looks at, so the copy did list that segment. 0.8.1 has the same code.
- **Fix.** `Part::lend_along` passes over what the lender did. That also mends existing copies.
- **Cost.** A copy no longer keeps such a segment in the store. If it is deleted meanwhile, a node of 0.8.1 fails the copy's queries, as after a rollback.
- **Test.** `a_copy_needs_no_segment_of_a_volume_that_only_another_heir_of_a_split_had_rows_in`, which fails in the same way without the fix.
- **Not proved** is that seed 57 had this cause. With deletions logged and no fix, it passed 45 runs of 45 on a later commit.

## Wrong guesses

| Guess | Outcome |
|---|---|
| The scrub takes a segment for garbage that only a volume from after its erasure names | A test of that passed without any fix |
| The same, where another heir of a split still lists the volume | With every volume opened first, the seed failed in 9 of 24 runs, against 3 of 12 |
