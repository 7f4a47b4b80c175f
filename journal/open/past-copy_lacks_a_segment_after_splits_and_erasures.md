# A copy lacks a segment of the past after splits and final erasures

- **Found by** the model in `crates/shard/tests/shard/restores/erased/figures.rs`, in one of its first 100 seeds, and there in about a third of the runs. There is no script.
  `WINDLASS_TEST_SEEDS=1 WINDLASS_TEST_FIRST_SEED=57 cargo test -p windlass-shard --test shard every_figure`
- **It shows** as a failed query, not a wrong answer: a rollup's scan in a new copy names a missing segment, from the folder of the source's first shard. The seed has volumes of two segments, two splits, four final
  deletes and a final retention. The source's present was right at every step.
- **The cause is not known,** nor whether 0.8.1 has it.

## The attempts

| Guess | Outcome |
|---|---|
| The scrub takes a segment for garbage that only a volume from after its erasure names | A test of that passed without any fix |
| The same, where another heir of a split still lists the volume | The scrub was made to open every volume before it calls anything garbage. The seed still failed in 9 of 24 runs, against 3 of 12, so that was taken back |

Next: log who deletes that key. Not looked at are the sweep of a forgotten shard's folder, and the janitor's deletion of a segment that has a stand-in while a copy lists it through a volume.
