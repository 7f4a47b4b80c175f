# On a full store, the drop of a large table frees nothing if a small one was dropped first, so every write stays refused

- **Found by** an independent tester of the fixes to the past. It shows always. 0.8.0 frees nothing either.
- **It shows** so: Two small tables share a segment, and one of 38 MiB has its own. The disk falls below `--min-free`. One of the small tables is dropped, and then the large one.
- **Cause.** `run` in crates/shard/src/reclaim.rs repeats a pass whose rewrite was refused with the same `seen`, and does not look for new erasures meanwhile. So the segments that the first pass had found to be wanted are never judged again.
