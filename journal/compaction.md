# Compaction by size, with late data set apart

**Problem.** Two points in a hundred arrive up to 30 days late, so every flush spans a month. Our first plan merged
by time window. With windows of a day, each merge of each of 400 shards would write 30 tiny extra objects, and each of
those would need merging again.

| Option | Why not, or why |
|---|---|
| Fixed time windows | The object count above |
| Cut outputs by time alone | A shard with 6,000 devices fills 16 MiB in about a minute, so runs would stay 60 rows long and each object would repeat all the keys |
| Merge by size and ignore time | Few objects, but every one spans a month for good, and a scan of an old hour opens all that were written since |
| **Merge by size, cut by series key, and part late rows once there are 8 MiB of timely ones** | Small shards never pay for it; large ones get one extra set a merge |

These were weighed by arithmetic. Only the last was built.

Lateness is dealt with at two sizes. In a segment, a dense stretch of rows gets its own chunk, so ten old rows do not make
a minute of fresh ones overlap everything. Between segments, the summary records the times of the *bulk* of the rows, and
a merge cuts where the bulks begin. Late sets then merge with one another, passing the large sets between them, which is
allowed because they share no time. Late rows are never merged into the settled set of their own time: at 2% that
would rewrite 50 points for each one absorbed.

**How eager to be.** A week of flushes by the minute, in `crates/segment/tests/segment/planning.rs`. Uneven sizes vary 4,096-fold.

| A merge must grow its largest input | Steady: most sets, rewrites | Uneven: most sets, rewrites |
|---|---|---|
| 3 times | 18, 6.1 | 25, 5.2 |
| 5 times | 23, 4.6 | 49, 3.5 |
| **5 times, or 3 with twelve inputs** | 19, 5.1 | 28, 4.1 |

The first rule merged three sets of one tier with three of the tier below as soon as there were six in all.

**When to copy.** Chunks of 512 rows or more are copied without decoding. Lowering that to 256 spares the second round its
work. On `mix 0.03 120` compaction fell from 36 to 32 ns a point, but the data grew from 1.24 to 1.28 bytes a point and
scans of history took a fifth longer, so it was put back.

**A bug that could have lost an overwrite.** A merge writes its timely and late sets side by side, and their parts were
listed as they were finished: timely 0, late 0, timely 1. The planner grouped parts by set, and so saw "timely, then
late". Merging the late set with newer ones could then put the result in front of timely 1, which is older. It was found
by reasoning about rewriting a single part for row deletes. The property test had missed it, since its data never reached
8 MiB, and the planner's test had only sets of one part. The planner now treats parts that are listed apart as separate
sets; its test, given such lists, failed before the change; and the property test shrinks the threshold.

**Uneven flushes that overlap never merged.** The week above had no late rows, so small sets could pass large ones and find
each other. With one device ten minutes late, every set shares time with its neighbours, and nothing may pass. A gateway that
adds a large batch to every fifth flush then leaves runs of four small sets, too few to merge, and any sixteen in a row hold
three large ones, which is seldom threefold growth. Three days of that, in `planning.rs`:

| Sixteen sets merge at | Most sets, a large flush every 5; every 6 | Rewrites | The uneven week: most sets, rewrites |
|---|---|---|---|
| 3 times the largest, as twelve do | 3,086 | 0.4 | 28, 4.1 |
| 2 times | 32; 129 | 5.1; 4.3 | 24, 4.8 |
| **1.5 times** | 20; 20 | 6.2; 6.5 | 23, 5.5 |

Twice looked sufficient on the reported case, and failed on the next period tried: sixteen sets then hold two large ones. The
steady week does not pay (19 sets, 4.7 rewrites), because it never gathers sixteen.

**One huge series beside small ones.** A merge holds a whole series twice, so its size was limited to 64 MiB for each series in the
largest set. Twenty small series of another table lifted that to the full 512 MiB, and a node with `--memory 512MiB` peaked at
1,275 MiB. The limit is now on an estimate of the largest series: what a segment has beyond the usual 16 MiB, which can only be
its last series, or 32 times its mean. Dividing a series among segments would be exact, but a set is read as one run of
keys, and that is a change of format.

**A shuffled backfill was quadratic.** When every chunk of a series spans all its time, each stretch of 4,096 rows decoded the times
of every chunk before it. A stretch now ends only when it has added as much as it carried over, so 1,000 such chunks
are decoded under 3,000 times and not 100,000.
